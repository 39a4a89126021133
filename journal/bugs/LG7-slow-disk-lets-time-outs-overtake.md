# LG7. A slow disk lets time-outs overtake answers that wait for our ACKs

Status: fixed

**Found by** an independent test of payment switches under load, by a model that had not written the code.

**How it shows.** With syncs of 110 ms and a rush of payments, up to 1,028 of 18,300 approvals were reversed.

**Cause.** Withheld ACKs filled the issuer's congestion window, and only an absence of 0.25 s began a backlog.

**Fix.** Any ACK that an upstream waits for begins one. [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** `test_a_row_waits_for_an_answer_behind_a_late_ack` in `tests/order/test_backlogs.py`. The finder's load then reversed none of 18,248.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
