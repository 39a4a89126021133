# F7. One row whose `on_due` crashed restarted the worker for ever

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** No later row fell due.

**Cause.** `on_due` had no crash guard.

**Fix.** A row earns strikes as a session does. At the limit it is kept, and waits a minute after each start, as it does with
steps.

**Tests.** `tests/server/test_blame.py`: `test_a_due_row_that_always_fails_stops_no_session`.

**Cost.** The worker still crashes once a minute until a release can handle the row.
