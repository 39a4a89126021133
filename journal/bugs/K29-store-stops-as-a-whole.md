# K29. A store could stop as a whole

Status: fixed

**Found by** the project itself, as a stated limit.

**How it showed.** An `on_records` that always threw restarted the worker for ever, so a failure of the back end stopped every
session.

**Cause.** Any exception outside a session's callback ended the loop.

**Fix.** `on_records` is undone, logged and called again in a second, and the backlog's limit does the rest. An `on_start` that
throws still ends the worker with its sessions held, since nothing can be served without it. A posted task dies with its process,
and so does not repeat.

Until 0.5.0 nothing replaced a frozen gateway either. [A watchdog](../watchdog.md) now does.

**Tests.** `tests/server/test_blame.py`: `test_a_reader_of_records_that_always_throws_stops_no_session`. `tests/server/test_watchdog.py` has the rest.

**Cost.** A program can no longer end `Server::run()` by throwing from `on_records`, and must call `stop()`.
