# LG11. A daemon that starts in an outage refuses a few connections

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A daemon that starts during an outage refuses the connections of that instant.
At 2,000 dials a second, about one was refused at each start.

**Cause.** It was not traced. The start replaces the nftables table, and a SYN that misses the new rules may have its RST taken for the firewall's.

**To try.** Keep rules that are already right.

**Test.** [`ledger/daemon_start_refuses_dials.py`](../../tests/finds/ledger/daemon_start_refuses_dials.py) shows it, and is expected to fail.
