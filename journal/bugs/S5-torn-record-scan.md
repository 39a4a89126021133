# S5. A kill during the write of a large binary record stalls the restart

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** A torn record of 15 MiB, made of amounts and zeros, kept terminals waiting for 50 s.

**Cause.** The reader tried each offset after a bad record, and checksummed megabytes wherever the bytes passed for a header.

**Fix.** The test for a torn batch stops at the first bad record. Elsewhere a candidate needs a number above the last record's, and its batch's opening, or in a file one that is not zero, before any checksum. A checksum of the
header alone would be a new format. A peer that imitates headers can still slow the reading of a records file that the disk has damaged.

**Tests.** `Work.ATornRecordIsNotSearchedAtAll` and `Work.ALargeRecordThatIsDamagedIsSteppedOverInOnePass`, which count the bytes that are checksummed.

**Cost.** None.
