# LG8. A table loss under a frozen gateway loses the order of new connections

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss under a frozen gateway, reversals overtake payments on connections that were not yet accepted.
All but one did.

**Cause.** By reading, the filter discards segments for a socket that has no entry, and the daemon lists only sockets that have input.

**To try.** Treat every such socket as hiding input until its peer answers a probe.

**Test.** [`ledger/table_loss_in_freeze_lets_reversal_overtake.py`](../../tests/finds/ledger/table_loss_in_freeze_lets_reversal_overtake.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
