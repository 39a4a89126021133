# BQ6. A rollback to 0.3.0 again resets the Streams that a bad release has failed

Status: open

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind.** Lost sessions. It is new in 0.6.0, comes from the fix of U82, and brings Y23 back. It matters only to a host that upgrades from 0.3.0.

**Promise.** operations.md: a gateway rolls back as it upgrades, except to 0.2.0, and a rollback saves the sessions that a bad release has set aside.

**How it shows.** A gateway on 0.3.0 is replaced by a release whose postings name a wrong table. Five terminals wait through about 135 deaths in 35 s, and none is reset. The old gateway then returns, and all five are reset. That was so in 2 of 2 runs. With the bad release on 0.5.0's library, all five are answered. After a rollback to 0.4.0 no session was reset, but none was answered within 15 s in 2 of 2 runs, and in a third two were still waiting after 60 s. That release hides a suspect for a minute. Coming from 0.5.0, all five were answered within 15 s.

**Control.** A rollback to 0.5.0 answers all five.

**Cause.** From reading: `Suspect::Charge::store` writes a conviction into the record's count of crashes as a word with its top bit set. 0.3.0 resets a session from a count of 12 on, which is why Y23's fix kept the marks small. Its test covers only failed saves, which never convict.

**To try.** Keep the time of a conviction elsewhere, or say in the changelog that such sessions bar a return to 0.3.0.

**Test.** `rollback_to_0_3_0_resets_convicted_streams.py` shows it.
