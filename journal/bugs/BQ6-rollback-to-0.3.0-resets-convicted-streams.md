# BQ6. A rollback to 0.3.0 resets the Streams that a bad release has failed

Status: open

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** A gateway on 0.3.0 is replaced by a release whose postings all fail. Five terminals wait through 135 deaths, and are reset when the old gateway returns. Release 0.4.0 makes them wait for a minute, and 0.5.0 answers at once.

**Cause.** A conviction takes the place of the record's count of crashes, and 0.3.0 resets a session from a count of twelve on.

**Why it is open.** A conviction needs 30 bits, and all 160 bytes of the slot are in use. A larger slot would make the file unreadable to every earlier release. Only the counts below twelve are safe, and they cannot hold a time,
without which [an outage reset sound sessions](BQ2-convicted-streams-are-tried-together.md) in this release. The program's older code can be rolled back to on the library of 0.5.0 or later.

**Test.** `rollback_to_0_3_0_resets_convicted_streams.py` shows it, and is expected to fail.
