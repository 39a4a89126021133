# V26. A disk that records had filled stayed full if `on_records` wrote a row

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** The back end took all 1,034 records, and no terminal had an answer 20 s later.

**Cause.** Since the fix of S1, such a reader frees nothing until its batch is durable, and that batch needed the room.

**Fix.** Records no longer fill the disk. The backlog's limit is lowered to leave 1 GiB free, or two thirds of the room if that is less. A disk that something else fills must still be freed by someone
else, and a quota is not seen.

**The option that lost.** A file in reserve would have to hold a whole log's records, for every store and at all times.

**Test.** `test_records_leave_room_for_a_reader_that_keeps_rows` in `tests/server/test_small_disks.py`, which failed without the fix.

**Cost.** Input waits up to 1 GiB sooner. A backlog of over 0.5 MiB costs one `fstatvfs` for each call of the reader.

**Related.** [X43](X43-many-senders-fill-the-disk.md) is the same with many senders, and [RG2](RG2-records-in-the-log-free-no-room.md) is a disk that another file has filled.
