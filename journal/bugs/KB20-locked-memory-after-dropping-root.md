# KB20. A process that opens a keyed store and then drops root cannot allocate

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A process that opens a keyed store and then drops root can allocate no more memory.

**Cause.** Its future pages stay locked, and now count against `RLIMIT_MEMLOCK`.

**To try.** Lock future pages only if that limit is infinite.

**Test.** There is none.
