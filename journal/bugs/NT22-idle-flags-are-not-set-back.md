# NT22. Netty's idle handlers were not set back

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** After a lost race, the first idle event came again as a later one, and `ReadTimeoutHandler` believed that it had already closed its
channel.

**Cause.** Their flags were no part of the step, as in [NT21](NT21-timers-are-not-undone.md).

**Fix.** They are set back with it, and are not stored.

**Test.** The case `idle` of `test_an_attempt_that_loses_a_race_leaves_nothing_behind` in `tests/java/test_netty_attempts.py`, seen to fail without
the fix.

**Cost.** None worth measuring.
