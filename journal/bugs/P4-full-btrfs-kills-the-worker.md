# P4. On a full btrfs disk the worker dies of SIGBUS over and over

Status: open

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** Another program filled the disk to its last block. About 250 workers died in 30 s, and no record was delivered. Nothing was lost.

**Cause.** `lease` is mapped, and btrfs reserves new room each time that a clean page is dirtied.

**The attempt that failed.** A new `lease` is now marked as not copied on write, as the file of version records already was. On Linux 6.12.100 the mark is set, and 243 workers still died: it
does not help a write through a mapping there. The mark stays, since it costs nothing.

**Options that I did not build.**
- Faulting the page in with `MADV_POPULATE_WRITE` turns the signal into an error, but a worker that cannot take the lease still delivers nothing.
- Moving the page to `/dev/shm` would cure it. But two containers that share a store and not that folder would then fail to fence each other, in silence.

On Linux 7.3 the same filling killed no worker in three runs. A snapshot of the volume brings the deaths back there, since it makes even a marked file be copied once.

Since the fix of [MI12](MI12-dead-xfs-mirror-raises-sigbus.md) the signal is caught. The gateway ends with an error that names the lease, and still cannot serve until there is room.

**Test.** `test_no_worker_dies_on_a_full_btrfs_disk` in `tests/known/test_stores.py` takes such a snapshot, and is expected to fail.
