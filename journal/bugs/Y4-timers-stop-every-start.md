# Y4. Four timers that failed stopped every start

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A limit on the time to sign on ran out for four stored sessions after a restart. Three starts in a row gave up as unfit. No release had it.

**Cause.** As in [U5](U5-closed-steps-stop-every-start.md), whose fix excused only closed steps. Every start sets such a timer again.

**Fix.** Only failures of input and of `channelActive` can stop the server. A session whose timer fails is still set aside for a rollback.

**Tests.** `tests/java/test_netty_races.py`: `test_timers_that_fail_after_a_restart_cost_neither_their_sessions_nor_the_server`.

**Cost.** A release whose timers fail for everyone no longer stops. Its sessions go unserved for up to an hour, and the log names each.
