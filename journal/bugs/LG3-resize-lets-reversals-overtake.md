# LG3. A resize or an upgrade lets a reversal overtake its payment

Status: fixed

**Found by** an independent test of payment switches under load, by a model that had not written the code.

**How it shows.** Nearly every terminal that paid during a move of the table, and dialled again before its retransmission, had its reversal handled first.

**Cause.** A frozen table drops input, and nothing noted that it had.

**Fix.** A move begins a backlog for every session. [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. A peer that was idle is not probed, and gets 3 s to send again.

**Test.** `test_a_reversal_waits_for_a_payment_that_a_move_may_have_dropped` in `tests/order/test_backlogs.py`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
