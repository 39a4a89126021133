# GR8. One slow reader delayed every other session's heartbeats

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** One client of the FIX example sent a burst of orders and read slowly. The 2 s heartbeats of about 1,000 other sessions had gaps of up to 7.9 s (3 runs), where an engine may hang up at 4.8 s. The control's longest gap was 2.4 s.

**Cause.** Every timer and due row waits for all of its store's earlier input, and for 5 s if that is behind a reply. That is right for a time-out, whose answer may come by any session. A heartbeat concerns one session.

**Fix.** `set_own_timer()` sets a session's timer so that it waits only for that session's input, and for the end of an absence. It is marked only if it passes its own session's input, or in the time of doubt after a hold-up.
`engine::Timers` runs such timers on a horizon that has the absences and no input. Handlers have the call in C++, C and Python.

The FIX example had since moved to steps, where one due row ticked for all sessions, and steps had no timers. So they have the call too, with a step of the kind `timer`. In the same load on that example, the longest of 14,069 gaps was 2.3 s (one run).
With the due row, only 1,952 and 1,877 heartbeats came at all in those 30 s, against 14,123 with no slow reader.

**Rejected.** A shorter wait for all would make more time-outs doubtful. A tick by the program's own clock would take a backlog for silence. A row that names a session would need a new stored field in every page of rows.

**Tests.** `Waits.AnOwnTimer*` in `tests/engine/waits_test.cpp`, and two cases of `tests/python/test_leftovers.py` for the stored timer.

**Cost.** Each tick of the example now saves its session, twice a second. A gateway's steps have no timers, because their travel between workers is untested. Release 0.6.0 runs a handler's own timer as an ordinary one, and refuses steps a store that has any timer.
