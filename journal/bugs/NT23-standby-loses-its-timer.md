# NT23. A standby lost its `loop.begin()` timer

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A heartbeat that read a row threw while its process stood by, and never ran again.

**Cause.** Timers ran while there was no store, and any exception ends a timer.

**Fix.** That of [NT7](NT7-timer-precedes-the-pipelines.md).

**Test.** `test_a_standbys_timer_waits_for_the_takeover_and_then_reaches_everyone` in `tests/java/test_netty_attempts.py`, seen to fail without the
fix.

**Cost.** As there.
