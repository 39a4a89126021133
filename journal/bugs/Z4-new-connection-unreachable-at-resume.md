# Z4. A connection that opened during the outage was reset if its peer was then unreachable for the hold time

Status: fixed

**Found by** [an independent test of the fixes](../reports/later-fixes-of-the-core.md), by a model that had not written them.

**How it showed.** A terminal connected while the gateway was away, and the host then had no route to it for longer than the hold time. It was reset as `hold_expired`, while the older sessions
survived.

**Cause.** The fix of [A2](A2-unreachable-at-resume.md) prolongs the hold in `arm`, and left out attempts with `kFresh`, which take a session as a new one.

**Fix.** Those attempts prolong the hold too.

**Test.** `test_a_peer_that_connected_in_the_outage_is_served_later` in `tests/hosts/test_unreachable_peers.py`, which failed without the fix.

**Cost.** The library makes such an attempt twice a second for up to 15 minutes. Unlike those of [Z2](Z2-absent-terminal-slows-its-worker.md), it does not wait for it.
