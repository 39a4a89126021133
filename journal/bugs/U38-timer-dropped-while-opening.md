# U38. A timer that lost a race was dropped while its connection was opening

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** `channelActive` waited 1 s for a database and set a heartbeat that sets itself again. Two of three terminals never got a beat.

**Cause.** The timer was repeated only if `server.channel()` found its channel, which it does not before the opened step is committed.

**Fix.** It is repeated while the channel that set it is active.

**Tests.** `tests/java/test_netty_life.py`: `test_a_timer_that_loses_a_race_runs_again_while_its_connection_is_opening`, seen to fail without the fix.

**Cost.** None.
