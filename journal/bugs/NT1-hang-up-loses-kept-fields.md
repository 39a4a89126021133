# NT1. A hang-up during a timer's step lost its kept fields

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A timer settled a kept sum while its terminal hung up. If that step lost a race, the sum stayed at zero and was never settled. If
it committed, a crash settled the sum twice.

**Cause.** Saving and undoing stopped when the CLOSED step arrived, although an earlier step still had the channel's turn.

**Fix.** They stop only when the CLOSED step has the turn.

**Test.** `test_a_hang_up_does_not_keep_a_timers_step_from_being_undone` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** None.
