# Y1. Two slow steps could undo each other for ever

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** Each of two steps had found the other's channel. After one lost race they ran 33 times in 55 s, and neither committed. No release had it.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) undid a step that wrote to a replaced channel. That replaced the step's own channel, which undid the other.

**Fix.** No channel is replaced any more, so no write undoes its step. See U2, also for the cost.

**Wrong turns.** The first fix had the old channel pass `write()` on to the new one. A write through a context or the pipeline could not be passed on, since it may have been encoded already.

**Tests.** `tests/java/test_netty_races.py`: `test_a_write_reaches_a_terminal_that_lost_a_race_after_it_was_found`, whose case `by-pipeline` was seen to fail without the fix.
