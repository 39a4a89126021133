# S18. An `on_due` that threw anything but a `std::exception` aborted the worker at each start

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** The worker died 8 times in 8 s.

**Cause.** Its caller had its own, shorter list of catch clauses.

**Fix.** `UndoLog::attempt()` is the one place that catches for sessions, due rows and records.

**Tests.** `tests/server/test_blame.py`: `test_a_due_row_that_always_fails_stops_no_session`.

**Cost.** None.
