# KB13. Restoring a virtual machine's memory goes unnoticed

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Restoring a snapshot of a virtual machine's memory voids promises 1 and 2, and can reuse TLS nonces.

**Cause.** Every witness on the host goes back with the snapshot.

**To try.** Reset all sessions when the VM generation ID changes. A short race would remain.

**Test.** There is none.
