# CH4. A fenced predecessor could change its successor's notes of blame

Status: fixed

**Found by** reading, after `test_frozen_predecessor_wakes_to_no_effect` had failed once.

**How it showed.** In that run `blame` changed while only the predecessor should have been awake. It was not repeated, and a race in the test's way of freezing
the successor would also explain it.

**Cause.** A takeover left `blame` in place, and the predecessor writes to its mapping without asking whether it is fenced.

**Fix.** A takeover from a living holder replaces the file with a copy. If the disk has no room for that, the takeover goes on with the shared file, since
sessions matter more than a count of crashes.

**Tests.** `Leases.ThePredecessorsMappingCannotReachTheSuccessorsNotesOfBlame`.

**Cost.** Such a takeover copies one small file.
