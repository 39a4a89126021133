# BX3. An answer that a handler's `send()` has dropped is not in `unacknowledged()`, and is no row

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A wrong answer in plain use, and lost output. The manual says that `unacknowledged()` in `on_close` has the output that the peer is not known to have, and that this is where a handler reverses an approval that it could not deliver.
It also says that whatever a handler has sent and an upstream has not acknowledged is kept as rows. `connection.hpp` says that such a send is dropped "as if its peer had left a moment later", but in that case it would be listed. It is a remainder of KB2.

**How it shows.** A switch reverses a debit if `find()` gives no terminal, or if `on_close` lists the approval. There are three forms, and `send()` returns normally in each.

- A terminal hangs up while it waits, and the issuer's approval comes 50 ms after its FIN, on a path of 0.1 s. `find()` still gives the terminal. No terminal read its approval, and 10 of 10 debits stood, in 4 of 4 runs. This takes no fault.
- A payment is acknowledged, its terminal resets during a crash, and the restart offers it. The handler's approval is dropped, and 10 of 10 debits stood, in 4 of 4 runs.
- An upstream's message is offered in the same way, and the handler answers it with a reversal. That was neither listed nor kept as a row, in 2 of 2 runs.

A handler that asks `can_send()` first is safe, but nothing says that the list depends on that.

**Control.** If the approval comes 50 ms before the FIN, or the reset comes after the answer was sent, `on_close` lists all ten (2 and 3 runs). The reversal is then listed and is a row (1 run).

**Release 0.5.0.** It has no such list (KB2).

**Cause.** `CallbackConnection::send()` returns without a trace for a bystander whose output has ended, and for an answer to input that is offered after the session's end. The second case does not exclude upstreams. Only a drained session's late output reaches the outbox. A step's `reply()` does reach it, and is listed.

**Script.** `dropped_approval_is_not_listed.py`. `RESET=1` and `RESET=upstream` have the other forms.

**Fix.** Such sends reach the engine, which stores them behind the output. `on_close` lists them, and an upstream's become rows.

**What was rejected.** A broadcast can go on for ever to a session whose output has ended. A reset at some limit could destroy its last reply, so a terminal's list just stops at 256 KiB of such sends, as `connection.hpp` says.

**Test.** `Closes.ShowAHandlerWhatItSentTooLateUpToALimit` in `tests/engine/endings_test.cpp` failed before. Only the script covers the handler's own calls.

**Cost.** Each such send saves the session. A terminal can hold 256 KiB more, which `max_memory` does not count.
