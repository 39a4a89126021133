# V84. A kill while a new session's version record was being made reset that session

Status: partly fixed

**Found by** an independent test with random kills, by a model that had not written the code.

**How it showed.** About one kill in 200 of a worker that was accepting a burst of connections reset one of them as `no_record`. 0.3.0 did that too.

**Cause.** An owner takes a slot by writing the session's id, and writes the cell with the version last. After a kill in between, the successor found no sound
record, and could not make one because a slot had that id.

**Fix.** An owner may finish a slot that has the id and an empty first cell. That cell is now written by a compare-and-swap, so a predecessor that was only
frozen there loses when it wakes. It can still overwrite the slot's other fields, which at worst resets that session at a later fault.

**Test.** `test_a_session_whose_record_was_half_made_is_offered_as_new` in `tests/client/test_records.py` failed before.

**Cost.** One more atomic read for each new session.

**Test of what is left.** There is none. The overwritten fields were found by reading and have never been seen. It needs an owner that is frozen between two writes to shared memory, and the unchanged programs cannot be stopped there from outside without a debugger.
