# V22. A stored timer did not run while its terminal could not be reached

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A time-out of 3 s had not run 15 s after a restart. It could have waited for 15 minutes.

**Cause.** A stored timer started only when the session had a socket, since waiting input may cancel it.

**A failed attempt.** The timer also started once the session's first attempts to resume had failed. It then closed a session whose request was waiting in the filter
([X41](X41-timer-overtakes-waiting-input.md)), so that is undone.

**Fix.** A stored timer runs 10 s after the first attempts to resume, unless the filter has input of its session. The host cannot tell a terminal that is switched off from one whose link is late, so the timer then has `may_overtake`.
A running server gives a peer that it cannot hear only 3 s. If the session is resumed in those 10 s, the timer waits for its input as usual and has no mark.

**A wrong turn.** The first version asked the filter about the peer's own buffer too. Only a probe ends that doubt, and a session without a socket gets none.

**Tests.** `test_a_stored_timer_runs_while_its_terminal_is_away` in `tests/server/test_absent_peers.py` was an expected failure. `Waits.AStoredTimerRunsMarkedIfItsTerminalStaysAwayAndHasSentNothing` in `tests/engine/waits_test.cpp` failed before.

**Cost.** An idle timer can close a session whose link comes back over 10 s after the process.
