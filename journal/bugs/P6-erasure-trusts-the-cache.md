# P6. After one failed write, released records stay readable on the disk

Status: fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** The first write of zeros to a spent file failed. After a clean stop, a quarter of the released records were on the raw disk.

**Cause.** The eraser skips what reads as zeros, and only the page cache had them.

**Fix.** A spent file is always overwritten, and [a failed sync drops the cached pages](P2-rewrite-does-not-reach-the-file.md) of any file.

**Test.** `DiskError.ASpentFileIsOverwrittenEvenIfItReadsAsZeros`.

**Cost.** The part of a records file that was erased while the rest waited is written once more.
