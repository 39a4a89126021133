# X8. A stop exits with 0 although a worker had to be killed

Status: open

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** A worker hangs, and the supervisor kills it 10 s into a stop. The program reports success. Nothing is lost, since that is like any crash.

**Cause.** The fix of [V10](V10-failed-stop-exits-with-zero.md) counts only workers that exit with an error.

**So far** the supervisor logs it.

**To try.** Count that kill as a failure. The drill must first learn that a long stall of the disk explains such an exit of the gateway.

**Test.** `test_a_stop_that_has_to_kill_a_worker_fails` in `tests/known/test_handlers.py`, which is expected to fail.
