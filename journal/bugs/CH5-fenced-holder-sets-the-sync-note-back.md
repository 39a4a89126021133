# CH5. A fenced predecessor could set its successor's sync note back

Status: fixed

**Found by** the gate, in one run under AddressSanitizer of `test_frozen_predecessor_wakes_to_no_effect`. By reading, 0.6.0 has it too.

**How it showed.** A gateway was frozen as a sync returned, and another took its store over. When the first woke, the note in both copies' leases went from the successor's batch 27 back to its own batch 15.
No batch changed. But the note tells damage in the last batch from a torn write, so until the successor's next sync such damage could have passed unreported.

**Cause.** The loop noted a finished sync before it next asked whether it was fenced. Only the thread of a mirror on another disk asked first. `tests/model/succession.pml` has always had that condition, so the code
differed from its model. The test usually passed, presumably because the woken loop met the fence before its writer reported the sync.

**Fix.** `Lease::note_sync` itself writes nothing once it is fenced. A holder that is frozen between that check and the write can still leave an old note, which the format allows, since a note may be behind.

**Tests.** `Mirror.NeitherCopyTakesTheSyncNoteOfAHolderThatWakesAfterATakeover` failed before. The kernel test is unchanged.

**Cost.** One load for each copy of each batch.
