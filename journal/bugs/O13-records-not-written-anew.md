# O13. A running gateway does not write its version records anew

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

This file is also the account of the part of D8 that concerns this file.

**How it showed.** With the file overwritten, every live session was reset at its next request. With it deleted, nothing happened until the daemon restarted, and then all were reset.

**Cause.** The daemon trusted its open descriptor, and an owner moved its records by reading them from the old file.

**Fix.**
- The daemon's patrol replaces a file that is ruined or has lost its name, and hangs up on the owners. For a deleted file it copies the records of the stores that nobody serves. It waits while an owner is still recovering.
- An owner keeps its own copy of each record. While the header is ruined and the record gone, it confirms into that copy, which is safe because no store can be admitted by a missing record.
- It writes the copy to the new file only after the table has accepted its update, since a fenced owner's copy has an old version. Such a copy never lets a socket be adopted into a new table.

**The option that lost.** Copying every record in the daemon would also save a frozen owner's sessions. But a live owner goes on confirming in the old file for a moment, and the copy would admit an older store.

**Tests.** `tests/server/test_lost_records.py`. It has requests before the new file exists, and shows that the new records still refuse an old copy.

**Cost.** About 250 bytes for each session, and an uncontended lock for each change of a record. A gateway that dies between fetching the new file and writing its records loses those sessions. [M6](M6-deleted-records-with-a-hung-gateway.md) saves those of one that never fetches it.
