# V10. A stop that failed exited with 0

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** `serve()` was stopped on a full disk. The worker could not save its last changes, and the program reported success.

**Cause.** The supervisor dropped its workers' statuses at a stop.

**Fix.** It returns 1 if a worker that was serving exits with an error. One that hands its store to a successor has not failed.

**Test.** `test_a_stop_on_a_full_disk_fails` in `tests/server/test_limits_and_endings.py`.

**Cost.** None.
