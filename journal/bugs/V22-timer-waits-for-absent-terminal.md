# V22. A stored timer did not run while its terminal could not be reached

Status: open

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A time-out of 3 s had not run 15 s after a restart. It could have waited for 15 minutes.

**Cause.** A stored timer started only when the session had a socket, since waiting input may cancel it.

**A failed attempt.** The timer also started once the session's first attempts to resume had failed. It then closed a session whose request was waiting in the filter
([X41](X41-timer-overtakes-waiting-input.md)), so that is undone.

**Why asking the filter is not enough.** The timer could start only if the filter has not heard the peer. That covers a late route, but not a late link: the filter has then heard nothing, although the terminal is repeating its request.
The host cannot tell that from a terminal that is switched off, so X41 would return. This was not built.

**Test.** `test_a_stored_timer_runs_while_its_terminal_is_away` in `tests/server/test_absent_peers.py` is expected to fail.
