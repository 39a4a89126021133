# KB13. Restoring a virtual machine's memory goes unnoticed

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Restoring a snapshot of a virtual machine's memory voids promises 1 and 2, and can reuse TLS nonces.

**Cause.** Every witness on the host goes back with the snapshot.

**Why no cure exists.** A hypervisor can tell its guest of a restore by a generation ID, but the guest can only look and then act. A snapshot that is taken between the look and the sending of a
segment sends that segment in both futures. One record under a used nonce, or one ACK, is the whole harm. Only the hypervisor can close that gap, by keeping the restored guest off the network.

Resetting every session when the ID changes would shorten the harm on hypervisors that have one. It was not built or tried.

**Test.** There is none. It needs a hypervisor that restores a running guest, and since no change to Holdfast could make such a test pass, it would only test the hypervisor.
