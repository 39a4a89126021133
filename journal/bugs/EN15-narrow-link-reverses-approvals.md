# EN15. After a crash, approvals that came over a narrow link are reversed

Status: fixed

**Found by** an independent test of the engine, by a model that had not written the code.

**How it shows.** After an outage of 12 s, the example switch reversed about 3,550 of 6,000 payments that an issuer on a link of 2 Mbit/s had approved in time. A round trip of 0.3 s did the like.

**Cause.** A backlog was taken to be over after a second, unless reads of 8 KiB came less than 0.25 s apart.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** `test_a_row_waits_for_an_answer_behind_a_late_ack` in `tests/order/test_backlogs.py`, and `Backlogs.*`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
