# K29. A store could stop as a whole

Status: partly fixed

**Found by** the project itself, as a stated limit.

**How it showed.** An `on_records` that always threw restarted the worker for ever, so a failure of the back end stopped every
session.

**Cause.** Any exception outside a session's callback ended the loop.

**Fix.** `on_records` is undone, logged and called again in a second, and the backlog's limit does the rest. An `on_start` that
throws still ends the worker with its sessions held, since nothing can be served without it. A posted task dies with its process,
and so does not repeat.

**What is left.** A standby still does nothing about a frozen gateway, unless it is started with `take_over`. It cannot tell one from a gateway whose disk or callback is slow, so this would take a time limit
that the operator chooses, and a heartbeat in the lease. A limit that is too short fences a sound gateway in the middle of a callback, whose outside effects are then repeated. Meanwhile the sessions are
live, and their peers see what a stopped plain server would show them.

**Tests.** `tests/server/test_blame.py`: `test_a_reader_of_records_that_always_throws_stops_no_session`. `test_a_standby_serves_the_sessions_of_a_frozen_gateway` in
`tests/known/test_handlers.py` is expected to fail.

**Cost.** A program can no longer end `Server::run()` by throwing from `on_records`, and must call `stop()`.
