# K38. The window reopens ahead of the ACK for a request of one byte

Status: fixed

**Found by** the developers, while they [paced the recovery](../paced-recovery.md).

**How it shows.** If the only uncommitted input is one byte, the reopening carries the old ACK. Should the
path lose the ACK behind it, a Linux peer that has used up its retries gives up at its next timeout.

**Cause.** For lwIP's sake, `announce` never acknowledges the last byte in the segment that reopens the
window.

**Fix.** The entry counts the peer's retransmissions behind a zero window, and a window probe clears the count. After two, the reopening
acknowledges the last byte too. One is not enough, since lwIP retransmits if the path lost our zero window. A Linux peer that is near its
limit has retransmitted more often than that.

**Test.** `test_one_byte_is_acknowledged_with_the_window_if_the_peer_retries` in `tests/wire/test_unanswered.py`.

**Cost.** One byte in each entry. The count goes with a lost table. A lone FIN is not counted, because lwIP probes with that too.
