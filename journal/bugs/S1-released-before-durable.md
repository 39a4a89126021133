# S1. A kill loses answered records that `on_records` had passed on

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** `on_records` sent each record to an upstream and released it. One kill lost 165 of 620 payments, and a stop on a full disk lost all.

**Cause.** A wholly released file was renamed at once, and its new name is a durable cursor. That came ahead of the batch with the callback's output.

**Fix.** The queue has one cursor for the disk, `RecordQueue::settled()`. It stands still from the first call of `on_records` that changes a session, a row or the records, until that batch is
durable, even if the release comes in a later call. Files are discarded, and records files skipped on a full disk, by that cursor alone. Holding it for every batch would be simpler, but
a reader that only reads must still free room on a full disk.

**Tests.** `test_a_record_is_offered_again_if_what_on_records_did_was_lost` in `tests/server/test_lineage.py`, and `DiskError.ARecordThatTheReaderPassedOnIsKeptUntilThatIsDurable`.

**Cost.** An `on_records` that sends frees no room on a full disk.
