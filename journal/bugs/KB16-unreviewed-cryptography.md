# KB16. Two uses of cryptography are unchecked

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** The timing of CBC in the TLS record layer is unmeasured, and the encryption of a Stream's saved output is unreviewed; no flaw is known.

**Cause.** Only fuzzing and a review of nonces have been done.

**To try.** Measure the first, and have the second reviewed.

**Test.** There is none.
