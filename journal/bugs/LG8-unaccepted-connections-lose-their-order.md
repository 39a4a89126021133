# LG8. After a table loss, a payment on a connection that was not yet accepted is overtaken

Status: fixed

**Found by** an independent test of payment switches under load, by a model that had not written the code.

**How it shows.** Terminals dialled a frozen switch, the table was dropped, and they then paid and reversed. All but one of the reversals ran first.

**Cause.** The filter drops the segments of a socket that has no entry, and the daemon listed only those sockets that already had input.

**Fix.** It lists them all. Each then starts with a backlog when it is claimed.

**Test.** `test_a_reversal_waits_for_a_payment_on_a_connection_without_an_entry` in `tests/order/test_backlogs.py`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
