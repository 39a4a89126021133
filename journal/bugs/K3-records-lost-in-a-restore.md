# K3. Answered records are lost when an older copy is put back

Status: fixed

**Found by** the project's own documents, which admitted it; an independent test of the operator's procedures then reproduced it.

**How it showed.** Ten payments were answered while the back end was away, and a backup was restored. None reached the back end, and nothing was reported.

**Cause.** Only the store knew how many records it had.

**Fix.** The bytes need a second copy outside what is restored, which is [the mirror](../store-mirror.md). The shipped units keep it in another
directory, and a start brings a restored or deleted store up to date from there. We had rejected that at first, because a restore of the whole host replaces both.
That case is now refused until an operator accepts the loss.

Only the records' number is then left. [A mark](O2-restore-goes-undetected.md) has the end of the records and how many are unreleased. A stale store appends one `damaged` record for each that it lacks. They are
named by the new opening, since a back end would ignore names that it has seen. The cursor never moves by the mark, because a fork's numbers name other records. For
the same reason, once any stale copy has served, every record that was unreleased is reported, whether this copy has it or not.

**Test.** `test_records_that_a_restore_loses_are_reported` in `tests/server/test_lineage.py`. `test_a_copy_from_before_more_workers_or_none_at_all_loses_nothing` in `tests/server/test_mirror.py`.

**Cost.** A record that `on_records` had in hand at a crash, or that a second restore does hold, is reported needlessly.

**The drill** took such a report for damage, and so failed now and then after a restore. The reference gateway now names each lost record. The drill accepts them only after
a restore, and only as many as the store said that it lacks (`test_only_a_restore_explains_lost_records`). The audit already allowed them.

**A wrong guess.** I first marked the durable cursor, which lags by 0.1 s. Three existing tests then got reports for records that the back end had taken.
