# Q9. A fenced owner confirmed into its own copy, and paid again

Status: fixed

**Found by** an independent test of the fixes in the daemon, by a model that had not written them.

**How it showed.** An owner hung with a session's first request in hand, and the file of version records was overwritten. A successor got the session as new, and paid. The first
then woke, its `confirm()` succeeded, and it paid too.

**Cause.** Since [O13](O13-records-not-written-anew.md), an owner whose file is ruined confirms into its own copy of the record, which no successor can change.

**Fix.** Such a confirmation then asks the table whether this owner has been fenced. A successor that comes later has the save in its store, and finds no record, so it resets the session.

**The option that lost.** Refusing only a session's first confirmation misses a successor that resumed the session before the file was ruined.

**Test.** `test_only_the_owner_confirms_into_its_copy` in `tests/server/test_orphaned_records.py`.

**Cost.** One call to the filter for each confirmation while the file is ruined. If the table is lost or being moved just then too, the session is reset.
