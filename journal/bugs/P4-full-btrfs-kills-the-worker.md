# P4. On a full btrfs disk the worker dies of SIGBUS over and over

Status: partly fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** About 250 workers died in 30 s, and no record was delivered.

**Cause.** `lease` is mapped, and btrfs needs new room each time that a page is dirtied.

**Fix.** A new `lease` is marked as not copied on write, as the file of version records already was.

**What is left.** The mark can be set only on an empty file, so a store from 0.3.0 gets it only if `lease` is deleted while the gateway is stopped. A snapshot of the volume makes the next write need room again.

**Test.** None in the suite, which has no btrfs.

**Cost.** None.
