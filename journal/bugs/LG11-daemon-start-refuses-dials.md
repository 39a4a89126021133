# LG11. A daemon that starts in an outage refuses a few connections

Status: fixed

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it showed.** A daemon that starts during an outage refuses the connections of that instant.
At 2,000 dials a second, about one was refused at each start.

**Cause and fix.** It has the trigger and the signs of [AF2](AF2-dial-refused-while-both-restart.md): while the nftables table is replaced, a RST meets both copies of a rule. With that fix, none of 21,422 dials was refused in seven restarts of the daemon, in one run.

**Tests.** AF2's, and [`ledger/daemon_start_refuses_dials.py`](../../tests/finds/ledger/daemon_start_refuses_dials.py), which is the finder's script.
