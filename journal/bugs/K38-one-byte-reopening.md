# K38. The window reopens ahead of the ACK for a request of one byte

Status: open

**Found by** the developers, while they [paced the recovery](../paced-recovery.md).

**How it shows.** If the only uncommitted input is one byte, the reopening carries the old ACK. Should the
path lose the ACK behind it, a Linux peer that has used up its retries gives up at its next timeout.

**Cause.** For lwIP's sake, `announce` never acknowledges the last byte in the segment that reopens the
window.

**To try.** Send ACK and window in one segment to a peer that has retransmitted behind a zero window. lwIP
only probes there.

**Test.** `test_the_reopening_acknowledges_a_request_of_one_byte` in `tests/known/test_peers.py`, which is
expected to fail.
