# CB3. A handler that closes stalled uploads keeps them all, and their address is then refused

Status: fixed

**Found by** an independent test of the fixes to the engine after ef6499bb, by a model that had not written them.

**Kind and promise.** Lost service and a growing store in plain use. It is a regression, which came with the fix of BX1 (1026ea37). That account gives the cost as "a row", and the manual describes the refusal, but neither says that an idle time-out is now enough to bring it about. It widens Y85.

**How it shows.** A handler has a framing, no `on_close`, and a timer that calls `close()` on a stalled terminal. 120 uploads from one address stall after 900 kB each.
The first 21 or 22 became rows and the rest were refused. A sound payment from that address was then reset, in 3 of 3 runs. Behind a balancer or a NAT that is every terminal, until a person takes the rows.
With an address for each upload, all 120 became rows (3 of 3 runs), and the store took 246 MiB in place of 40. Nothing bounds that, and the peer need never send one valid message.

**Control.** If the timer calls `abort()`, no row is left and the payment is approved (2 runs). It is the same with `close()` at ef6499bb (3 runs). Release 0.5.0 was not run.

**Cause.** `Slot::close()` makes a row of the unfinished message at once, whether or not any more of it ever comes. The limit of 8d88e3e6 does not apply, since those bytes were saved and acknowledged long before the close.
The same bytes are dropped without a row if the peer resets or the handler aborts, since they are no message.

**Script.** `timed_out_halves_fill_the_rows.py`. `MANY=1` has the second form.

**Fix.** The start stays in the input, and becomes a row only when more input follows it.

**Test.** `Closes.MakeNoRowOfAStartThatNothingFollows` in `tests/engine/endings_test.cpp` failed before.

**Cost.** After a restart between the close and the session's end, the start is kept as a row in any case.
