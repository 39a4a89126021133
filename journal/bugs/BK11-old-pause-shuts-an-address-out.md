# BK11. After a restart, half a message from a session that was once paused shuts its address out

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A long wait after an ordinary fault, brought by the fix of BG2. The manual: a restart ends a pause, and an incomplete message holds nobody back.

**How it shows.** A handler without a framing pauses a terminal, which has sent half a line. The server is killed and restarted, and the handler declines that half line, as it must. Another session's timer of 1 s then fires after 29.2 s. A new connection from that address had no answer after 34 s (2 of 2). The program has no pause that it knows of and could end, so by reading the wait lasts until that terminal sends more or its session ends.

**Control.** Without the pause, and with release 0.5.0, the timer takes 1.0 s and the new connection is answered.

**Cause.** `Slot::has_declined_input()` takes whatever is declined after an inherited pause for paused input, with no limit. Only consuming input or a call of `pause_input()` clears that.

**Fix.** Input that a handler declines after a restart holds nobody back, as under 0.5.0. A close still keeps it as a row. A handler that pauses the session again keeps its place.

**Test.** `Closes.KeepARequestThatWasPausedBeforeARestart` in `tests/engine/endings_test.cpp`.
