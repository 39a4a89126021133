# X23. A refused takeover stayed if it had more workers

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** `--take-over` on a backup served with its one new store, and kept trying the others. At the real gateway's next restart it reset every terminal.

**Cause.** Each worker was refused by itself, and one that serves is enough for a start.

**Fix.** The supervisor ends if any worker's takeover is refused during the start.

**Test.** The case of two workers in `test_an_old_copy_takes_over_from_no_running_gateway`, in `tests/server/test_unfit_successors.py`, which failed without the fix.

**Cost.** Connections that the new store has taken in those 2 s wait out their hold time.
