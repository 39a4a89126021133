# KB8. `close()` and `abort()` drop acknowledged messages

Status: fixed

**Found by** a review of the code and the manual, and then shown on the real system by a model that had written neither.

**How it shows.** Ten payments were acknowledged while the first one's step was slow, and a due row closed the connection. The other nine left no trace.

**Cause.** Both calls emptied the session's inbox. A handler's `close()` did the same, and so did its `abort()` if it had no `on_close` to show the input to. The simulation's checker excused all of these.

**Fix.** Waiting input becomes undelivered rows in the same transaction. After `abort()`, input that no batch has saved is never acknowledged, so it is not kept. Input that is read after `close()` is stored and shown to the closing event, or becomes a row if a handler has no `on_close`.

**What was tried or rejected.** Showing the waiting messages in the closed step would need a new stored form, which an earlier release would misread. Making rows of all that crosses a FIN would raise an alert for every heartbeat, and answering it with a RST could destroy the last reply.

**Test.** The cases of `Endings` that end a session with input waiting, and the first four of `Closes`, in `tests/engine/endings_test.cpp`. The simulation requires a step or a row for every message that was acknowledged before the close.

**Cost.** There are more rows to settle. A peer that sends `max_input` after the close is reset.
