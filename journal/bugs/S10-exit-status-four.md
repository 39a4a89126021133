# S10. serve() never restarts a worker that exits with status 4

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** An application called `exit(4)`. The supervisor logged that the store was empty and needed no worker, and no terminal was served again.

**Cause.** A worker told its supervisor through its exit status that it was fenced (3) or retired (4). The application shares those numbers.

**Fix.** Both go through the pipe that already carried "standing by" and "serving". The supervisor reads the pipe once more after it has reaped a worker, since the last
report can arrive between its two looks. A worker that is fenced now exits with 1, and one that retires with 0.

**Test.** `test_a_worker_is_restarted_whatever_status_it_exits_with` in `tests/server/test_supervision.py`. With status 4 it fails at 0.3.0.

**Cost.** None.
