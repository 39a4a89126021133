# TA12. An upgrade of the front lost messages that have no reply

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md) of the fix of [TA4](TA4-half-close-loses-one-way-messages.md). No release had this bug.

**How it shows.** A terminal sent 2,000 messages that match `no_reply` to a slow server that pushes now and then. The front was upgraded in order a second later. The server got 539 to 679 of them in four runs, and no row was kept. Without the pushes it got all. The manual allows such a loss only in a crash.

**Cause.** As in TA4: the old front's link was closed while its socket still had output.

**Fix.** At a stop such links get a FIN. The old front hands over, and then reads them to their end, for at most `stop_wait_ms`. A server that is slower than that can still lose some.

**Test.** `test_a_push_does_not_cut_off_the_last_messages_on_a_link`, and `tests/finds/front/half_close_loses_one_way_messages.py` with `HOW=upgrade`.
