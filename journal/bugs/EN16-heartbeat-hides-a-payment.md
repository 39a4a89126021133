# EN16. A reversal overtakes a payment that waits behind a heartbeat

Status: partly fixed

**Found by** an independent test of the engine, by a model that had not written the code.

**How it shows.** In an outage, a terminal sent a heartbeat, paid, dialled again and reversed. The reversal always ran first.

**Cause.** The unacknowledged heartbeat kept the payment in the terminal, and the new connection waited only for what had arrived.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. Later connections wait for that. That is left out for a connection that has yet to be read, if more than 32 of those wait at its address. What goes ahead is then marked.

**Test.** `test_a_reversal_waits_for_a_payment_behind_a_heartbeat` in `tests/order/test_backlogs.py`, the test after it, and `engine.catches_EN16`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
