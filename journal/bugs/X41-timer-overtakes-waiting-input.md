# X41. A stored timer overtakes a request from the outage if the route is late

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** A handler closes sessions that are idle for 4 s. A terminal sent a request just after a crash, the restart came 4 s later, and for its first 2 s the host had no route to the terminal.
The session was closed as idle, and the request got no answer. Release 0.3.0 answers it.

**Cause.** Since the fix of [V22](V22-timer-waits-for-absent-terminal.md), which names this as its cost, the timer starts once the first attempts to resume have failed (`Resumer::resume`). It does so even if the
terminal was heard during the outage. The manual still says that an outage does not look like a silent peer.

**Fix.** The fix of V22 is undone, since a lost session is worse than a late timer.

**Test.** `test_a_request_from_the_outage_comes_before_the_timer_although_the_route_is_late` in `tests/known/test_server_fixes.py`, which failed before that.
