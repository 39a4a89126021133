# X43. Many senders of records still fill the disk for good

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** The back end was away for 3 s while 100 terminals streamed requests that became records, and `on_records` keeps a row. The disk filled, and 28 s after the back end's return it was still full and
a new terminal had no answer. This is [V26](V26-records-fill-the-disk.md) again. It showed with one worker on disks of 60 and 100 MiB, and with two on 100 and 300 MiB. Ten terminals, or 100 that wait for each answer, did no harm.

**Cause.** The 64 MiB that were left free did not cover what is still written once the limit is reached, so a disk of any size could fill. The limit counts only durable records. Two more batches are then under way,
and each can have 256 KiB or more from every sender. Their records are written twice, and the input that waits is stored as well. On a full disk of 600 MiB, the files of records had 515 MiB and the two logs 80.

**Fix.** The backlog leaves 1 GiB free, or two thirds of the room if that is less. That saved a disk of 600 MiB, but not one of 300, since the input that waited for the reader was still read and stored. So while the backlog is full and under 256 MiB are free,
terminals are not read at all, and their input stays unacknowledged. An upstream's share is now an eighth of the lowered limit.

**A wrong guess.** Each session's share of the backlog is still taken from `max_record_backlog`. That decides only who waits first, since every terminal waits once the lowered limit is reached.
We also expected to have to size the logs and each batch by the free room. A disk of 100 MiB with both copies did not need that.

**Tests.** `test_records_leave_room_for_the_batches_of_many_senders` in `tests/server/test_small_disks.py` failed without the first part. `test_input_that_only_waits_for_the_reader_does_not_fill_the_disk` is for the second.
`test_many_senders_leave_room_for_a_reader_that_keeps_rows` in `tests/known/test_server_fixes.py` failed without that in 2 of 2 runs, and passed with it in 3 of 3. It may still fail on a busy machine, where its newcomer waits over 8 s behind the input of its address.

**Cost.** With the default limit, input waits sooner on a disk that has under 2 GiB of room. On a nearly full one, a terminal with a short time-out for acknowledgments may give up while the back end is away.
