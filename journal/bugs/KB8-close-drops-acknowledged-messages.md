# KB8. `close()` and `abort()` drop acknowledged messages

Status: partly fixed

**Found by** a review of the code and the manual, and then shown on the real system by a model that had written neither.

**How it shows.** Ten payments were acknowledged while the first one's step was slow, and a due row closed the connection. The other nine left no trace.

**Cause.** Both calls emptied the session's inbox. A handler's `close()` did the same, and so did its `abort()` if it had no `on_close` to show the input to. The simulation's checker excused all of these.

**Fix.** Waiting input becomes undelivered rows in the same transaction. After `abort()`, input that no batch has saved is never acknowledged, so it is not kept. Nor is an incomplete message.

**What was tried or rejected.** Showing the messages in the closed step would need a new stored form for a message that waits and must not be given out. An earlier release would misread it after a rollback.

**What is left.** Input that is read after `close()` is still acknowledged and discarded, as that call says. A program that wants it uses `end_output()`. Keeping it would make a row of every heartbeat that crosses a FIN, and answering it with a RST could destroy the last reply.

**Test.** The five cases of `Endings` in `tests/engine/endings_test.cpp` that end a session with input waiting. The simulation now requires a step or a row for every message that was acknowledged before the close.

**Cost.** There are more rows to settle. A stranger whose junk waits behind the message that gets it closed leaves rows too, and those have no limit yet (Y85). `abort()` keeps less of that than `close()`.
