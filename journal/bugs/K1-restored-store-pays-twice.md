# K1. A restored store delivers unconfirmed records unmarked

Status: fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** By reading, a stale store marks the records of its last two batches as in doubt only while they are in a log.

**Causes and fixes.** A serving loop cannot move a batch's records to a file before it has confirmed them, because a checkpoint waits a second for its records. Three other paths were real.
- The erasure after a stop adds batches without waiting. It now runs only after a stop that has confirmed everything, since any other ends with an exception.
- A stale store with no sessions skipped the marking. It is now done whenever [the mark](O2-restore-goes-undetected.md) shows the store to be stale.
- A start with `plain`, or for another service, sees no marks and can confirm nothing. It handed those records over as sound. It now marks those of the sessions that it cannot judge, and so does a stale store.

A restart in the middle of a late checkpoint was listed too, wrongly: an opening confirms or marks the last batches before it writes its first.

**Test.** `test_a_plain_start_doubts_records_that_may_not_have_been_acknowledged` in `tests/server/test_unjudged.py`, which kills the gateway just after it has written the record.

**Cost.** A crash under load, followed by such a start, marks the records of two batches as damaged, with their bytes, although the store may be current.
