# TA12. An upgrade of the front lost messages that have no reply

Status: open

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md) of the fix of [TA4](TA4-half-close-loses-one-way-messages.md). No release had this bug.

**How it shows.** A terminal sent 2,000 messages that match `no_reply` to a slow server that pushes now and then. The front was upgraded in order a second later. The server got 539 to 679 of them in four runs, and no row was kept. Without the pushes it got all. The manual allows such a loss only in a crash.

**Cause.** As in TA4, it seems: the old front's link is closed while its socket still has output.

**Test.** `tests/finds/front/half_close_loses_one_way_messages.py` with `HOW=upgrade`.
