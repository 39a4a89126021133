# AA1. A mirror whose disk hangs stalls its store

Status: partly fixed

**Found by** [an independent test](../reports/admission-mirror-and-order.md), by a model that had not written the mirror.

**How it showed.** The store and its mirror were on two ext4 file systems, and the mirror's was frozen with `fsfreeze`. The terminals were not served in the 40 s that
the test waited, and the gateway logged nothing, although the store's own disk was sound. A disk that fails its writes, or is full, is left out instead.

**Cause.** A batch is durable once both copies have synced it, and that wait had no limit. So a second disk was a second way to stall.

**Fix.** A mirror on another disk has failed once it is 10 s behind the directory with a batch. Those seconds are ticks of the directory's writer, so a pause of the whole process counts as one.
The stuck thread is left where it is, with its own reference to the batch. When its disk answers, [the copy is made again](KB11-no-repair-while-serving.md). The loop's thread no longer writes the note in that
mirror's mapped `lease`, which blocks on a frozen file system. The mirror's writer does.

**What is left.** The kernel cannot end a thread that is stuck in a disk. So a stop or a crash during the hang is not over until the disk answers, and a start waits for that disk too.
A writer in a process of its own would cure the first two, and a start would also have to read the mirror from there. The directory's own disk is always waited for, since the loop writes to its `lease`.

**Tests.** `OnAnotherDisk.AMirrorThatHangsIsLeftOutUntilItAnswers` and `AMirrorThatHangsAsItJoinsStaysHalfMade`, and [the finder's script](../../tests/finds/again/hung_mirror_stalls_store.py).

**Cost.** A mirror's disk that stalls for over 10 s raises the alert, and is a copy again some 10 s after it answers. With two disks, the mirror's writer wakes once more for each batch.
