# BX2. A handler's `abort()` after its `close()` drops the input that was acknowledged between them

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** Lost data in plain use, with no fault. `connection.hpp` says that with no `on_close`, input that comes after `close()` joins the undelivered row. Rule 2 of the server layer says that acknowledged input is offered, shown to the close or kept as a row. It is a remainder of KB8.

**How it shows.** A handler with no `on_close` sends a long report and closes. It sets a timer that aborts a terminal which has not taken the report in 2 s, which is the usual way to bound a close. Each terminal sends a payment after the close, and that is acknowledged.
After the abort, 10 of 10 payments had reached no callback and were in no row, in 3 of 3 runs.

**Control.** If the terminals reset the connections themselves, all ten payments are rows (2 runs).

**Release 0.5.0.** It loses them too, as it does all input after a close (KB8).

**Cause.** `Slot::has_stranded_input()` takes input to have followed a close only if `halt_ != Halt::aborted`, and the abort sets just that. Its other test, `was_waiting()`, is false for input behind a close, since that is never new. So `Engine::forget()` makes no row. By reading, `break_off()` after a close has the same gap.

**Script.** `abort_after_close_drops_input.py`.

**Fix.** An abort that follows a close only resets the connection, so the input is still treated as having followed the close.

**Test.** `Closes.KeepThatInputThroughALaterAbort` in `tests/engine/endings_test.cpp` failed before.
