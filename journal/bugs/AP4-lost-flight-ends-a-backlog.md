# AP4. One lost flight lets time-outs overtake the rest of a backlog

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** The link lost all packets for 0.2 s in a backlog, and 92 payments were reversed.

**Cause.** It is that of [AP1](AP1-silence-after-a-table-loss.md).

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** `test_a_row_waits_for_an_answer_behind_a_late_ack` in `tests/order/test_backlogs.py`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
