# E16. An issuer that stopped reading made the switch write 700 MB/s

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** At 2,000 payments a second, 15 s into the issuer's freeze. A 2 s time-out came after 12 s.

**Cause.** A session's list of unacknowledged messages was one section, which the format replaces whole, so each batch wrote all
of it.

**Fix.** Once the list passes 8 KiB it moves into rows of about that size, ahead of the batch. A row is written again only when a
part of it has been acknowledged.

**Wrong turns.** Appending to the section would need a new store format, which 0.3.0 would refuse.

**Tests.** `tests/steps/test_endings.py`: `test_a_long_list_of_unacknowledged_messages_is_not_rewritten_and_stays_whole` counts
the bytes that one more send writes, and checks the list after a crash.

**Cost.** The older entries are in memory twice. Release 0.3.0 keeps those rows and does not read them, so after a rollback a
closed step lacks the older messages of a connection that was that far behind. So it does if the disk damages such a row, which is
logged.
