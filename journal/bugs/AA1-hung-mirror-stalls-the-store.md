# AA1. A mirror whose disk hangs stalls its store

Status: open

**Found by** [an independent test](../reports/admission-mirror-and-order.md), by a model that had not written the mirror.

**How it showed.** The store and its mirror were on two ext4 file systems, and the mirror's was frozen with `fsfreeze`. The terminals were not served in the 40 s that
the test waited, and the gateway logged nothing, although the store's own disk was sound. A disk that fails its writes, or is full, is left out instead.

**Cause.** A batch is durable once both copies have synced it, and that wait has no limit. So a second disk is a second way to stall.

**Why it is open.** A time-out alone would be half a cure. The thread that is stuck in the disk also keeps the process from ending, and a successor from taking the
mirror's lease.

**Test.** The suite has none, because a test that is killed while its file system is frozen leaves a process that cannot be ended. The move `disk` of
[`chains.py`](../experiments/chains/README.md) shows it with `SIDE=b DISK=hung`.
