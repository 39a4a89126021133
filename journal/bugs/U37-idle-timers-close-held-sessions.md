# U37. Idle timers closed the sessions that were held for a rollback

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A bad release set ten sessions aside and read no more of their input. Its `IdleStateHandler` then closed all ten, although they went on sending. 0.3.0 kept them.

**Cause.** A session that was set aside had no steps, but its timers ran.

**Fix.** Its timers wait with its steps (`Replays`). A periodic one then runs once for all the runs that it has missed.

**Tests.** `tests/java/test_netty_life.py`: `test_timers_do_not_close_the_sessions_that_are_held_for_a_rollback`, seen to fail without the fix.

**Cost.** Such a session gets no heartbeats.
