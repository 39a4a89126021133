# BF3. Sessions whose `on_close` throws keep their buffers outside `max_memory`

Status: fixed

**Found by** an independent test of the engine's endings, by a model that had not written them.

**How it shows.** A handler's `on_close` parses the state that a sign-on sets, so it throws for a client that never signed on. Sixty such clients, one at a time, sent 8 MB of a message and reset. With `max_memory` at 64 MiB and one open session, the worker had 524 and 547 MiB in two runs, and 483 MiB after a restart. It has 9 MiB after the restart if the clients sign on. This breaks the limit on all sessions' states and buffers in server.md. It is a regression from the fix of [KB3](KB3-a-close-that-throws-is-lost.md), whose account admits only the count of sessions: 5c613f5 had 35 MiB, and then 9.

**Cause.** By reading: `Slot::memory` leaves out a session that is ending, because it used to go at once. Now it stays, with its input, until its close succeeds.

**Fix.** A session whose close has failed counts against `max_memory` with its incomplete input and its output. At the limit it loses those, with a line in the log, before any open session is reset. Its close is still tried again.

**What is left.** Its state and its whole messages are kept whatever the limit, since rows would take the same memory.

**Test.** `Closes.ThatKeepThrowingStayWithinTheLimitOnMemory` in `tests/engine/endings_test.cpp`.
