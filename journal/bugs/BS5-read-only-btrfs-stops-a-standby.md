# BS5. No successor could start while a failed copy's btrfs was read-only

Status: fixed

**Found by** an independent test of failed disks, by a model that had not written the store.

**How it showed.** The mirror's device failed its writes, and the gateway served on. Each standby and takeover then exited with "sync log-0: Read-only file system". Release 0.5.0 does the same.

**Cause.** A rehearsal syncs each copy that it can read, and any error there ended it. Such a btrfs can still be read.

**Fix.** A copy that refuses the sync is left out, as one that cannot be read is, provided that the other has got as far.

**Test.** `Writing.ARehearsalNeedsOnlyOneCopyThatCanBeSynced`.

**Cost.** None.
