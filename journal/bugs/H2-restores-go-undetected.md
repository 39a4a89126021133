# H2. Three ways in which a restore goes undetected

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** A due row that had been taken fired without `stale`, if the backup was first started with `plain`, was made after a rollback to 0.3.0, or was started with 0.3.0.

**Cause.** A plain opening drew a new base, although it sees no marks. The mark of 0.3.0 was no longer written, and was ignored once the new one existed.

**Fix.** A plain opening saves what the store had reached, and the next protected one is judged by that. Keeping the old base, as first proposed, would let a busy plain server outrun the mark.
The mark of 0.3.0 is written after every batch, and a store must reach both.

**Tests.** `test_a_plain_start_does_not_hide_a_restore` and `test_the_mark_of_release_0_3_0_is_written_and_obeyed` in `tests/server/test_lineage.py`.

**Cost.** A store takes three of the 248 places for marks, so a service has room for all the marks of 82 stores. Beyond that the bare sequence numbers go first.
