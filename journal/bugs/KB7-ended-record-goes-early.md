# KB7. An ended session's record went early, which left its messages in doubt

Status: partly fixed

**Found by** the independent test that [ended-streams.md](../ended-streams.md) describes.

**How it showed.** After a table loss or a restart of the daemon, an ended Stream's acknowledged messages were only in `undelivered()`. A program that
did not call it lost them.

**Cause.** The daemon freed an ended record as soon as it found no entry for it. An entry goes early when the peer dials again from the same port, or
when a new table gets no tombstone for it.

**Fix.** Such a record now stays for the hold time from when the daemon first misses its entry, if it can vouch for any input. An owner that finds no
free slot still takes one of these. The manual's loop now keeps `undelivered()`.

A session whose row has waiting input also keeps its entry, and so its record, until its store has recovered, however long that takes ([debts.md](../debts.md)).

**What remains.** After a reboot nothing can show that the row is current, since no disk can show that it was not rolled back. Its messages may have
been handled already, so they are given only by `undelivered()`. The same goes for a store that stays away for a hold time after a table loss, or while the table is full.

**An attempt.** [Giving the messages of any row that a reboot has ended](../experiments/stream-limits/README.md) delivered them, and also delivered two payments a second time from a restored row.
After a power failure the two cases leave the same bytes on this host, unless every confirmation waits for a sync of this host's disk. An orderly shutdown could save the version records, if no owner outlives the daemon. That has not been tried.
`test_acknowledged_messages_are_given_after_a_reboot` in `tests/python/test_open_bugs.py` is expected to fail, and the test after it guards against the repeat.

**Test.** `test_they_are_given_although_a_redial_has_taken_their_sessions_entry` in `tests/python/test_waiting_messages.py`, seen to fail without the
fix, and so was `test_a_row_gives_its_messages_however_long_its_store_was_away` in `tests/order/test_debts.py`. The load that first showed the bug was not run again.

**Cost.** Peers that reuse their ports leave the file of records as full as other peers do.
