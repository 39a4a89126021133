# S5. A kill during the write of a large binary record stalls the restart

Status: partly fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** A torn record of 15 MiB, made of amounts and zeros, kept terminals waiting for 50 s.

**Cause.** The reader tried each offset after a bad record, and checksummed megabytes wherever the bytes passed for a header.

**Fix.** The test for a torn batch stops at the first bad record. Elsewhere a candidate needs a number above the last record's, and its batch's opening, or in a file one that is not zero, before any checksum. A checksum of the
header alone would be a new format.

A peer could still imitate headers in its own record, and 400 KB of those cost 1.25 GB of checksums once that record was damaged. A damaged record whose header is plausible is now
stepped over by its length, if the very next record begins there or the run ends there.

**What is left.** The search is as slow as before if damage takes that record's own header, or the next record too. A limit on the search would give up sound records.

**Tests.** `Work.ATornRecordIsNotSearchedAtAll`, `Work.ALargeRecordThatIsDamagedIsSteppedOverInOnePass` and `Work.HeadersThatAPeerImitatesInADamagedRecordCostNothing`, which count the bytes that are checksummed.

**Cost.** None.

**Test of what is left.** In [`left/imitated_headers_slow_a_damaged_file.py`](../../tests/finds/left/imitated_headers_slow_a_damaged_file.py), which is expected to fail, 4 MiB of imitations held the next record up for 26 s.
