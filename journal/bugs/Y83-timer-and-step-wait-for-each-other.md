# Y83. After a restart, a step and its channel's timer waited 10 s for each other

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A rate limit held each message until the next tick of a timer from `channelActive`. After a restart, four of four replies took 10.3 s. No release had it.

**Cause.** The fix of [U87](U87-postponed-watchdog.md) made a postponed timer wait until its channel's open step was over.

**Fix.** The timer waits only while a task of that step is queued on one of the channel's executors or is running. A step that only waits on `hold()` does not delay it.

**Test.** `tests/java/test_netty_life.py`: `test_such_a_timer_does_not_wait_for_a_step_that_waits_for_it`, seen to fail without the fix.

**Cost.** A handler that blocks its thread until such a timer runs still waits 8 s, once after a restart.
