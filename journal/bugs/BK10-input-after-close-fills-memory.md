# BK10. A peer that goes on sending after a handler's `close()` fills the memory and the store, past `max_memory`

Status: fixed

**Found by** an independent test of the endings of sessions, by a model that had not written them.

**Kind and promise.** Unbounded growth that one peer causes, brought by the fix of KB8. P-limit-2: input and memory are bounded.

**How it shows.** A handler with no `on_close` refuses a sign-on and calls `close()`. The peer tries to send 10 MB all the same and hangs up, 30 times. With `max_memory` at 64 MiB, the process then had 299 and 265 MiB in two runs, the store had 548 and 465 MiB, and 30 rows were undelivered. Some of the peer's writes ended with a broken pipe, as they did with release 0.5.0. The manual says that an address which leaves many such rows is refused once they take 16 MiB, and this one never was.

**Control.** Release 0.5.0 has 9 MiB and no rows (2 of 2). So has this build if the peer sends nothing more.

**Cause.** Input that follows `close()` is now kept up to `max_input`, and becomes a row if there is no `on_close`. Rows live in memory and count against no budget. Only `StepQueue` installs `Leftovers`, so nothing limits a handler's.

**Fix.** Without an `on_close`, reading stops 16 KiB after the close, and the session is reset once its output is acknowledged, or after 5 s. A handler's store also refuses an address that has left many rows, as one on steps does.

**What was tried or rejected.** A reset at the moment of the limit could come before the handler's refusal had been sent.

**Test.** `Closes.KeepLittleOfAnUploadThatWasRefusedAndSendTheRefusalFirst` in `tests/engine/endings_test.cpp`.
