# Y3. Hang-ups made a bad release's timers seem sound

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A release's heartbeat timer threw for every session, while a health check connected and hung up. All ten stored sessions were reset. No release had it.

**Cause.** The close that the fix of [U4](U4-reply-lost-at-half-close.md) makes at a FIN was counted as a timer that had worked.

**Fix.** A close that no handler's work goes with is a kind of step of its own.

**Tests.** `tests/java/test_netty_races.py`: `test_timers_that_fail_after_a_restart_cost_neither_their_sessions_nor_the_server`.

**Cost.** None.
