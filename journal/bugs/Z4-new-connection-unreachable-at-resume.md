# Z4. A connection that opened during the outage is reset if its peer is then unreachable for the hold time

Status: open

**Found by** [an independent test of the fixes](../reports/later-fixes-of-the-core.md), by a model that had not written them.

**How it shows.** A terminal connects while the gateway is away, and the host then has no route to it for longer than the hold time. It is reset as `hold_expired`, while the older sessions
survive. Nothing confirmed is lost, since none of its input has been acknowledged. The finder saw it in 3 of 4 runs, and not with a lost carrier alone.

**Cause** (by reading). The fix of [A2](A2-unreachable-at-resume.md) prolongs the hold in `arm`, and leaves out attempts with `kFresh`, which take a session as a new one.

**To try.** Let those attempts prolong the hold too. Nobody has tried it. They are made when the application accepts, so first see what 15 minutes of them would cost its other sessions, as in
[Z2](Z2-absent-terminal-slows-its-worker.md).

**Test.** `test_a_peer_that_connected_in_the_outage_and_is_then_unreachable_is_served_later` in `tests/known/test_openings.py` is expected to fail, and did in 12 of 12 runs.
