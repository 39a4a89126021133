# K3. Answered records are lost when an older copy is put back

Status: partly fixed

**Found by** the project's own documents, which admitted it; an independent test of the operator's procedures then reproduced it.

**How it showed.** Ten payments were answered while the back end was away, and a backup was restored. None reached the back end, and nothing was reported.

**Cause.** Only the store knew how many records it had.

**No full cure exists.** Take two runs that differ only in the bytes of a record that was appended after the backup. Once the store's files are replaced, the hosts must differ somewhere, or no program can deliver
the right bytes in both. So the bytes would have to be kept outside the store, for as long as the back end is away, which is up to `max_record_backlog` for each worker.
- The terminal has been acknowledged and answered, and the filter erases its copy at the commit.
- The daemon's files are in memory, or are too slow to wait for. They would put card data outside the store's key and its erasure, and lose it at a reboot.
- A second directory is a second store. A restore of the host replaces that too, and the case is the same again.
- Answering only once the back end has the record is open to any handler today, and gives up serving through the back end's outage, which is what records are for.

What can be kept outside the store is their number. If the real store was only moved aside, going back to it delivers the bytes.

**Fix.** [A mark](O2-restore-goes-undetected.md) has the end of the records and how many are unreleased. A stale store appends one `damaged` record for each that it lacks. They are
named by the new opening, since a back end would ignore names that it has seen. The cursor never moves by the mark, because a fork's numbers name other records. For
the same reason, once any stale copy has served, every record that was unreleased is reported, whether this copy has it or not.

**Test.** `test_records_that_a_restore_loses_are_reported` in `tests/server/test_lineage.py`. `test_the_bytes_of_a_record_that_a_restore_loses_reach_the_back_end` in `tests/server/test_lost_bytes.py` is expected to fail.

**Cost.** A record that `on_records` had in hand at a crash, or that a second restore does hold, is reported needlessly.

**The drill** took such a report for damage, and so failed now and then after a restore. The reference gateway now names each lost record. The drill accepts them only after
a restore, and only as many as the store said that it lacks (`test_only_a_restore_explains_lost_records`). The audit already allowed them.

**A wrong guess.** I first marked the durable cursor, which lags by 0.1 s. Three existing tests then got reports for records that the back end had taken.
