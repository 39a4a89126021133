# K36. Nothing answered between a table loss and the rebuild

Status: fixed

**Found by** the simulation.

**How it showed.** A segment that arrived in those milliseconds was dropped, which cost any peer one backed-off
timeout. A peer with three retries gave up when two table losses took its last two.

**Cause.** Without an entry, no ACK number is safe. Even the segment's own SEQ may lie beyond a hole.

**Fix.** The answer comes late. While the table is being refilled, the filter tells the daemon of each segment with input that has no
entry. After the refill the daemon has one ACK sent to each of those peers, with the record's number and a zero window, unless an
owner has the session again. [A10](A10-reset-lost-in-resize.md) uses the same notices.

**Test.** `test_every_retry_is_answered_while_the_table_is_rebuilt` in `tests/daemon/test_missed_segments.py`, which failed without the fix.

**Cost.** Those ACKs leave together, after the refill. Nothing notes a segment while no filter is attached.
