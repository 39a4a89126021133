# X8. A stop exits with 0 although a worker had to be killed

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** A worker hangs, and the supervisor kills it 10 s into a stop. The program reports success. Nothing is lost, since that is like any crash.

**Cause.** The fix of [V10](V10-failed-stop-exits-with-zero.md) counts only workers that exit with an error.

**Fix.** That kill counts as a failure too.

**A wrong guess.** I expected the drill to need an excuse for such an exit. It already gives up on a gateway that takes 10 s to stop.

**Test.** `test_a_stop_that_has_to_kill_a_worker_fails` in `tests/server/test_limits_and_endings.py`, which failed without the fix.

**Cost.** None.
