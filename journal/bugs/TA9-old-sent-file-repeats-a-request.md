# TA9. An older copy of the file of sent requests had a payment sent twice

Status: partly fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The front was killed while the TCP server had a payment, and `front-0-sent` was overwritten with an older copy. The server got the payment again, and no row was kept. Deleting the file before the copy was put there did the same in one run of two. A file that was missing, zeroed or cut short gave the promised doubt. A request was also repeated after the configuration had gone from TCP to HTTP and back while it was in flight.

**Cause.** The front takes a file for complete that lacks the last requests. The code was not read.

**Fix.** The log counts only if its `ctime` is within 0.25 s of its last entry. Any other kind of front removes the file.

**What is left.** A copy that is made within those 0.25 s still passes, as the script's did in nine runs of nine. With `PAUSE=1` it holds. A rollback of the whole file system keeps the `ctime`. With a current mirror on another one, and no reboot, a request can then still be repeated.

**Test.** `SentLogTest.AFileThatHasChangedSinceItsLastEntryMayBeAnOldCopy`, `test_a_request_that_went_to_another_kind_of_back_end_is_in_doubt`, and `tests/finds/front/old_sent_file_repeats_a_payment.py`.
