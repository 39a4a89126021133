# RG2. On a disk that another file has filled, the back end's return frees no room

Status: open

**Found by** an independent test of release 0.5.0, by a model that had not written it.

**How it shows.** A record of 500 kB waits for the back end, another file fills the disk, and the next request finds no room. After the back end's return that request still has no answer. Nothing is lost, and the sessions go on once the other file shrinks.

**Cause.** The record is still in a log, and has no file of its own to remove. A log's room returns only after a checkpoint in the other log, and the batch that is waiting for room comes before that.

**What was tried.** [A patch](../experiments/room-in-a-log/punch-holes.patch) punches holes where released records lie in a log, while the disk is full. It failed in two ways.

- In the test, the record is in the last durable batch. With that batch spared, no room is freed, and the test failed in 3 of 3 runs.
- With that batch punched too, a power failure makes it pass for a torn tail, and the patch's own test loses an acknowledged change. The test below still failed in 3 of 3 runs. In the one whose log was read, the room came and was used up before the answer.

**What was rejected,** on paper. A file in reserve would have to hold a batch and a checkpoint, for every store and at all times, and whatever has filled the disk could take its room first.

**Test.** `test_the_back_ends_return_frees_room_on_a_disk_that_another_file_has_filled` in `tests/known/test_server_fixes.py` is expected to fail.
