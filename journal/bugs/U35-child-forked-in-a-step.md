# U35. A child that was forked inside a step hung when it exited

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** Under load, a Python child that called `sys.exit()` inside `with step:` waited for ever, about once in seven forks.

**Cause.** Leaving the block rolls the step back, which takes the queue's lock. Another thread may have held that at the fork. A child that did get
it changed the parent's mapped note of the delivery. The fix of [L6](L6-python-child-never-exits.md) covered only `Steps`.

**Fix.** In a forked child, a step's commit gives false and its roll-back does nothing, in every language.

**Test.** `test_a_step_of_the_parents_does_nothing_in_a_forked_child` in `tests/python/test_failures.py` failed before.

**Cost.** None.
