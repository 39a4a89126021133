# MI5. With the high-water mark, a rolled-back store repeated due rows and did not mark them

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

**How it showed.** Three reversals fell due after a snapshot, and went upstream with `high_water()`. After a rollback of all disks the store reached that mark,
and sent all three again without `may_repeat`.

**Cause.** What a batch gives out bears the position of the last durable batch, which still has the row. Admission took reaching that position for proof that
nothing could repeat.

**Fix.** The mark only refuses a store. It no longer clears `may_repeat` or `stale`.

**What lost.** Clearing `may_repeat` for a store that has a change beyond the mark is unsound. Handlers run while a batch syncs, so a snapshot can be beyond the
mark and still lack their effects.

**Tests.** Two tests in `tests/server/test_high_water.py` and two in `tests/recovery/admission_test.cpp` asserted the bug, and now assert the opposite.

**Cost.** `may_repeat` is set after every reboot, with or without the mark.
