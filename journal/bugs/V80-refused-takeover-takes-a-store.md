# V80. A refused takeover had already taken the quiet stores

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** `--take-over` on a backup with two workers ended with "the takeover is refused". The running gateway then called one of its stores an old copy, and reset 8 to 12 of 20 terminals.

**Cause.** Each worker judged only its own store ([V32](V32-unfit-successors-pass.md)). One that had not changed since the backup was current, so its worker fenced the real one, and served for the 2 s in which the other waited to be refused.

**Fix.** If a takeover finds its directory free, the supervisor judges all stores before it starts a worker. It refuses if any is an old copy and any has a live owner. The workers still make their own check, since a store can change in between.

**Tests.** `test_an_old_copy_takes_no_store_that_has_been_quiet_since` in `tests/server/test_unfit_successors.py` failed without the fix. The test after it guards a deliberate restore.

**Cost.** A start with `take_over` while no server has the directory reads each store once more, one after another.
