# NT28. An `IdleStateHandler` that a sign-on added reset its session

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Its first heartbeat was refused as a write outside a step. After a restart the same pipeline worked.

**Cause.** No timer that was set in a message's step had steps, since a crash would lose it. But a restart calls `handlerAdded` again.

**Fix.** A timer from `handlerAdded` has steps.

**Test.** `test_a_timer_of_a_handler_that_a_message_adds_may_write` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** None.
