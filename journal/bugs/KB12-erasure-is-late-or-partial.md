# KB12. Erasure is slow for a large backlog, and skips failed copies

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A large backlog takes 25 s to erase, and a failed copy or a mirror that a rollback has left is never erased.

**Cause.** Erasure overwrites each file, and runs only on working copies.

**Fix.** A failed copy is erased as it is [made again](KB11-no-repair-while-serving.md), which needs no restart. If its disk lacks the room for that, its released records files are erased all the same.
Erasing the whole copy at its failure would be unsound, since it may have the only good records, as in MI4.

**What is left, and why.**
- A disk that takes no writes cannot be erased, and one that is too full keeps its last logs and pieces.
- After a rollback to 0.4.0, no program that runs knows of the mirror. The next start of a later release erases it.
- A backlog can be released faster than a disk writes zeros. Destroying a key for each file would be prompt, and [was once built](../store-erasure.md), but needs a format that 0.5.0 could not read after a rollback, and does nothing for a store without a key.

**Tests.** `Remaking.ErasesWhatHasDiedInTheCopysAbsence`, `ErasesARecordsFileThatWasReleasedInTheCopysAbsence` and `ErasesTheDeadBytesThatItHasCopied`.

**Cost.** That of KB11.

**Test of what is left.** [`left/rollback_leaves_the_mirror_unerased.py`](../../tests/finds/left/rollback_leaves_the_mirror_unerased.py) shows the mirror after a rollback, and is expected to fail. No test shows the other two. Nothing can erase a disk that takes no writes, and a backlog's time is that of the disk.
