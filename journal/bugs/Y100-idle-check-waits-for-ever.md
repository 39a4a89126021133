# Y100. An idle time-out never came while a step was stuck with input behind it

Status: partly fixed

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it showed.** A payment's step waited for an answer that was lost, behind `ReadTimeoutHandler(2)`. The terminal repeated its request or hung up, and no time-out came in 45 s. An `IdleStateHandler` for both directions also sent no heartbeat during a step of 7 s. No release had it.

**Cause.** The fix of [U89](U89-slow-step-looks-like-silence.md) put such a check off for as long as any step waited.

**Fix.** The check now runs once the number of waiting steps has stood still for 30 s.

**Left.** The time-out is up to 30 s late, and so is such a heartbeat. The finder's script, which waits 10 s, passes only with a longer wait. The handler's own period would be the right limit, but the channel sees only what remains of it.
U89's fix stays, since its bug dropped acknowledged messages.

**Test.** `test_an_idle_check_ends_its_wait_if_the_step_is_stuck_and_nothing_more_comes` in `tests/java/test_netty_life.py` failed without the fix. What is left has no test, since U89's tests require that wait.

**Since [the contract](../netty-contract.md)** a timer waits for its channel's steps with no limit, and that test is gone. A step that awaits a lost answer now ends at the limit of `await()`.
One whose thread blocks for ever still holds its channel's timers, so give blocking calls a time-out, or set `stepLimit`, which a pause no longer trips ([NT15](NT15-paused-channel-trips-the-step-limit.md)).
`blocked_handler_holds_its_time_out.py` is the expected failure for that.
