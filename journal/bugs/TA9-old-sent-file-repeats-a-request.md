# TA9. An older copy of the file of sent requests had a payment sent twice

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The front was killed while the TCP server had a payment, and `front-0-sent` was overwritten with an older copy. The server got the payment again, and no row was kept. Deleting the file before the copy was put there did the same in one run of two. A file that was missing, zeroed or cut short gave the promised doubt. A request was also repeated after the configuration had gone from TCP to HTTP and back while it was in flight.

**Cause.** The front takes a file for complete that lacks the last requests. The code was not read.

**The first fix** trusted the log only if its `ctime` was within 0.25 s of its last entry, and any other kind of front removed the file. A copy within those 0.25 s still passed, in nine runs of nine, and so did a rollback of the whole file system, which keeps the `ctime`.

**Fix.** No file can show that it is current, so the evidence is where the store's own is. After each write, and before it sends, the front puts the write's time and the boot into a [mark](../../docs/ticket-format.md#marks) beside the version records.
A log that is older than the mark is not trusted, and nor is one whose entries have a gap, as a snapshot of unsynced pages may. That call also checks the fence, in place of a step that was begun and rolled back. The `ctime` rule stays, since a `plain` front has no marks.

| Other option | Why not |
|---|---|
| The log in `/dev/shm` | A restarted container would lose it, and all that came in the outage would be in doubt. |
| The store's position in the log | A request that has waited is sent with no new batch. |
| A synced note for each request | It is a third sync for each payment. |

A TCP back end's store now takes five of the service's 248 marks, so from 50 parts on they push each other out. The bare sequence numbers for release 0.3.0 are the lowest, and go first.

**Test.** `SentLogTest.*`, `test_an_old_copy_of_the_log_of_sent_requests_repeats_nothing`, `test_a_request_that_went_to_another_kind_of_back_end_is_in_doubt`, and `tests/finds/front/old_sent_file_repeats_a_payment.py`.
