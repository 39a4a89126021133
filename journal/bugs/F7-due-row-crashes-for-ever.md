# F7. One row whose `on_due` crashed restarted the worker for ever

Status: partly fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** No later row fell due.

**Cause.** `on_due` had no crash guard.

**Fix.** A row earns strikes as a session does. At the limit it is kept and set aside, as it is with steps.

**Tests.** `tests/server/test_blame.py`: `test_a_due_row_that_always_fails_stops_no_session`.

**What is left.** The worker still crashes until a release can handle the row. Since [EN7](EN7-blame-counts-deaths.md) the pauses double, which gives about twelve deaths in the first day and one in the second.
A failure may pass, as when a database comes back, and only another try can show that. So an event that is never given up must be tried for ever. Giving it up would lose a reversal or a record that a mended release could still handle,
and a try in a forked child is unsafe in a program with threads.

An operator can end it with `holdfast set-aside discard`, which keeps the row for a person ([US3](US3-culprit-cannot-be-stopped.md)).

**Test of what is left.** [`left/deadly_event_crashes_the_worker_again.py`](../../tests/finds/left/deadly_event_crashes_the_worker_again.py) sees the next death, a minute later, and is expected to fail.
