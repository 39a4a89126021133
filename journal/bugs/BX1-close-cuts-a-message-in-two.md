# BX1. `close()` drops the acknowledged start of a message that is on its way

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** Lost data in plain use, with no fault. The manual of steps says that every message that was acknowledged becomes a step or is kept as a row, and that later input is in the closed step. Rule 2 of the server layer says the same. It is a remainder of KB8.

**How it shows.** A program refuses a terminal's first request and closes. The terminal has pipelined a payment, whose second segment is 30 ms behind its first on a path of 0.1 s. Every byte is acknowledged, and the session ends as `finished`.
The closed step has only the payment's end, and its start is in no step and no row. That happened to 10 of 10 payments in 3 of 3 runs on steps, and in 2 of 2 runs of a handler that closes from a timer. A random load met it 7 to 40 times in each run on steps.
The closed step then begins in the middle of a message, with nothing to say so. With a length prefix, the whole messages behind it therefore cannot be told apart either.

**Control.** A payment that comes whole before the close is a row, and one that comes whole after it is in the closed step (2 runs on steps, and 1 of a handler). A handler that closes in the first request's own callback keeps the start as a row, because nothing has looked at it yet.

**Release 0.5.0.** It loses both parts (KB8).

**Cause.** `Slot::close()` keeps the rest of the input only if `rest_is_new()`. That is false once the framing has found the rest incomplete, and `take_rest()` then discards it. But the session goes on reading and acknowledging the remainder of that message.

**Script.** `close_cuts_a_message_in_two.py`. `STYLE=handler` has the second form.

**Fix.** The start of a message that the framing has found incomplete stays in the input, so the closing event shows the whole message. Without an `on_close` the two become a row.

**What is unchanged.** `on_input` has seen such a start itself. If the close makes a row of input that was waiting to be framed, a message can still be split between that row and the closing event, but none of it is lost.

**Test.** `Closes.KeepTheStartOfAMessageThatIsOnItsWay` in `tests/engine/endings_test.cpp` failed before.

**Cost.** The first fix made a row of the start even if nothing followed, which was [CB3](CB3-timed-out-halves-shut-an-address-out.md).
