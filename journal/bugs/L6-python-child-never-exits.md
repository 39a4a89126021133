# L6. A forked child of a Python program with open steps never exited

Status: fixed

An independent test of the fixes found it, by a model that had not written them.
The exit hook of [E7](E7-python-exit-resets.md) frees every `Steps`, and waited for a thread that the child did not have. A child now forgets
its parent's. `test_a_forked_child_can_exit_while_its_parent_waits_for_a_step` in `tests/python/test_failures.py` shows it.
