# BT2. One byte behind a close lets a short outage destroy the reply

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** Committed output is lost, and is kept nowhere. The fix of BN6 (6214095b) brought it. The manual says that such a terminal "is reset once it has the output", and BN6's account that it "gets its reply and the FIN".

**How it shows.** Undelivered rows take 9 MiB, which ordinary closes reach by BN6. A terminal sends a payment and one byte more, and the handler sends `approved` and calls `close()`. The link to the terminal is cut for 7 s.
All five terminals were reset as `message_too_long` with no byte of the reply, and no row was made (c4a47038). With no fault, five terminals that read nothing of 400 kB for 7 s got 97 kB and a reset.

**Control.** With fewer rows, without the extra byte, or at 253af765, every reply arrives.

**Cause.** `Slot::overruns_close()` is true as soon as input is refused, and `end_if_overrunning()` then gives unacknowledged output five reviews. Before, that took 16 KiB of input, as in BP13, or `max_input` for a handler with `on_close`.
Refused input costs no more than what is already read, so nothing requires the haste.

**Fix.** The fix of [BN6](BN6-ordinary-closes-shut-an-address-out.md) is undone.

**Script.** `one_byte_costs_the_reply.py`, and with `HOW=slow`. `EXTRA=0` leaves the byte out.
