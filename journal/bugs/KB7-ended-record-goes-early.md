# KB7. An ended session's record went early, which left its messages in doubt

Status: partly fixed

**Found by** the independent test that [ended-streams.md](../ended-streams.md) describes.

**How it showed.** After a table loss or a restart of the daemon, an ended Stream's acknowledged messages were only in `undelivered()`. A program that
did not call it lost them.

**Cause.** The daemon freed an ended record as soon as it found no entry for it. An entry goes early when the peer dials again from the same port, or
when a new table gets no tombstone for it.

**Fix.** Such a record now stays for the hold time from when the daemon first misses its entry, if it can vouch for any input. An owner that finds no
free slot still takes one of these. The manual's loop now keeps `undelivered()`.

**What remains.** After a reboot, or once the session has been over for the hold time, nothing can show that the row is current. Its messages may have
been handled already, so they are given only by `undelivered()`.

**Test.** `test_they_are_given_although_a_redial_has_taken_their_sessions_entry` in `tests/python/test_waiting_messages.py`, seen to fail without the
fix. The load that first showed the bug was not run again.

**Cost.** Peers that reuse their ports leave the file of records as full as other peers do.
