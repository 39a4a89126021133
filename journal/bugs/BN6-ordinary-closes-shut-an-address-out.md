# BN6. A handler's ordinary closes end with their address being refused

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** A refusal of service in plain use, brought by the fixes of KB8 and BK10. Rule 4 of the server layer. Only the manual of steps mentions this refusal, and the limits in the manual of handlers do not.

**How it shows.** A handler with no `on_close` answers a request with one line and calls `close()`. Each terminal has sent 16,000 more bytes with its request, which is below the limit of BK10. All share one address, as behind a NAT or a balancer. After 1,122 to 1,175 such calls the log says "refusing 198.18.0.2", and the next caller gets no answer (2 of 2). By reading, every new connection of that address is refused until the rows are taken or the process restarts, and smaller remainders only take longer to get there.

**Control.** Release 0.5.0 answers all 1,500.

**Cause.** What a close discarded under 0.5.0 is now kept as undelivered rows, which a program written for 0.5.0 has no reason to take. `Callbacks::attach()` now installs `Leftovers`, which refuses an address once such rows take 16 MiB.

**Fix.** Input has to be kept only because it is acknowledged. Once undelivered rows take 8 MiB, a terminal whose input follows a handler's `close()` is acknowledged for nothing more. It gets its reply and the FIN, and then a RST, as from a plain socket that is
closed with input unread. No row is made, so the limit of 16 MiB is not reached. The input stays in the store until the session ends, because a splice acknowledges all that is stored. After a crash it therefore becomes a row as before.

**What was rejected.** Leaving such rows out of the count would let a stranger fill the store with them, as in Y85. Refusing such input at all times would end with a RST what 0.5.0 ended in order, and some stacks discard an unread reply at a RST.
Keeping only whole messages would have cured the script alone.

**What it does not cover.** Input that was acknowledged while it waited, as that of steps usually is, must still be kept and counted. So must that of an unprotected session.

**Test.** `test_input_behind_a_close_is_not_acknowledged_once_such_rows_take_much_room` in `tests/python/test_leftovers.py` failed before. The script is `NAT=1 close_cuts_a_long_reply.py`.

**Cost.** Until the rows are taken, such sessions count as resets for a message that was too long.
