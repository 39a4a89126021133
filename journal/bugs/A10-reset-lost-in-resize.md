# A10. A RST that arrived during a resize was dropped

Status: fixed

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it showed.** Terminals aborted 2,000 sessions during a reload with another `max_sessions`. Five and seven
of them stayed live, until output or a keep-alive would draw another RST.

**Cause.** The table is frozen while it is moved, and the filter drops what arrives meanwhile. A peer repeats
anything but a RST. The same went for a RST that came before a lost table was refilled.

**Fix.** The filter tells the daemon of each such RST. Once the table is complete, the daemon has the last ACK sent again, and a peer
that has aborted answers that with another RST. It is the challenge ACK of RFC 5961, sent late, so a blind RST gains nothing.

**Other designs.** The frozen filter could send that ACK at once and need no daemon, but the two ends would then exchange segments
as fast as they could for the whole freeze.

**Test.** `test_sessions_that_their_peers_abort_during_a_resize_end` in `tests/daemon/test_missed_segments.py`, which failed without the fix.

**Cost.** None. If that ACK or the second RST is lost, the session stays, as it does when the path loses a RST.

## The test failed once more

That was under AddressSanitizer on a loaded machine: after its third resize, not every session had ended within 6 s. It never repeated, in 72 resizes as the test makes them or in 48 with
1,500 RSTs aimed at the move, 16 of those on two processors shared with six busy loops. So we cannot say which of these three gaps it was, if any. All were found by reading, and all are closed.

- The new programs stand in front of the old ones, since clsact can add a program nowhere else. If the turn passed while a RST was between the two, neither took it, and the socket's guard dropped it.
  Under 133,000 segments a second, that guard counted 7 in 96 resizes. So the gap is about 0.5 µs, and a run of the test has about one chance in a thousand of meeting it.
- The daemon reads the old tables' notices for the last time just after the move, and a program that was held up could write one later.
- The daemon forgot the RSTs whose call failed, as one does after 2 s of freeze, or if it is between the two programs as the turn passes.

A program that awaits its turn now reports every RST on a service's port, among the new tables' notices. The daemon keeps each until the filter has taken its call. So a RST that the
old filter refused during a resize may draw one more ACK. The older program reports other input that reaches it after the turn, which a peer with no retry to spare
needs ([K36](K36-unanswered-before-the-refill.md)).

`test_a_rst_that_neither_generation_of_the_filter_takes_ends_its_session`, in the same file, failed without that report. The older program's report and the repeat of a failed call have no test of their own.
