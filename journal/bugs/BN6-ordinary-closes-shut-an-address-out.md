# BN6. A handler's ordinary closes end with their address being refused

Status: partly fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** A refusal of service in plain use, brought by the fixes of KB8 and BK10. Rule 4 of the server layer. Only the manual of steps mentions this refusal, and the limits in the manual of handlers do not.

**How it shows.** A handler with no `on_close` answers a request with one line and calls `close()`. Each terminal has sent 16,000 more bytes with its request, which is below the limit of BK10. All share one address, as behind a NAT or a balancer. After 1,122 to 1,175 such calls the log says "refusing 198.18.0.2", and the next caller gets no answer (2 of 2). By reading, every new connection of that address is refused until the rows are taken or the process restarts, and smaller remainders only take longer to get there.

**Control.** Release 0.5.0 answers all 1,500.

**Cause.** What a close discarded under 0.5.0 is now kept as undelivered rows, which a program written for 0.5.0 has no reason to take. `Callbacks::attach()` now installs `Leftovers`, which refuses an address once such rows take 16 MiB.

**A failed attempt.** Input has to be kept only because it is acknowledged. So once undelivered rows took 8 MiB, we acknowledged nothing behind a close, and reset the terminal after its reply. The script then held.
But the input was still saved, and the rebuilding of a lost table acknowledges all that is saved, which lost it (BT1). The reset also came too soon for a terminal behind a short outage (BT2). Both are worse than a refusal, so
that change was undone.

**Fix.** Once undelivered rows take 8 MiB, input that a handler's close would make a row of is taken out of the session before any batch has it. Nothing can then acknowledge it. The terminal is reset only when it has acknowledged the reply and the FIN, so no clock is involved.
With the link cut, a table loss, a kill and a resize each left such input unacknowledged, and every reply arrived (one run each).

**What is left.** Rows are still made, and can still get an address refused, under TLS, on steps, and for input that a batch had saved before the close. So they are behind a reply of over 4 KiB, since a terminal whose input stays unacknowledged could give up before it had all of that.

**Test.** `test_input_behind_a_close_is_not_acknowledged_once_such_rows_take_much_room` in `tests/python/test_leftovers.py` failed before.

**Cost.** Such a terminal gets a RST behind the FIN, as from a plain socket that is closed with input unread. Some stacks then discard a reply that their application has yet to read. The reset counts as `message_too_long`.

**What was rejected.** Leaving such rows out of the count would let a stranger fill the store with them, as in Y85. Keeping only whole messages would cure the script alone.

**Script.** `NAT=1 close_cuts_a_long_reply.py`.
