# P5. On a full XFS disk, released records stay readable for good

Status: fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** After the back end's records had filled the disk and been taken, hundreds were readable on the raw disk.

**Cause.** Each new attempt at a records file unlinked the last draft, whose bytes had reached the disk.

**Fix.** The last draft is discarded like any other file, and erased, before the next attempt. Allocating the draft first would spare those writes, but does not hold on every file system.

**Test.** `DiskError.ADraftThatFoundTheDiskFullIsErasedBeforeItIsFreed`.

**Cost.** More writes while the disk is full.
