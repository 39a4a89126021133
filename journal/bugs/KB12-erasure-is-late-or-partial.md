# KB12. Erasure is slow for a large backlog, and skips failed copies

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A large backlog takes 25 s to erase, and a failed copy or a mirror that a rollback has left is never erased.

**Cause.** Erasure overwrites each file, and runs only on working copies.

**To try.** Destroying a key for each file would make it prompt.

**What is unsound.** Erasing a failed copy can destroy the only good records, as in MI4.

**Test.** There is none.
