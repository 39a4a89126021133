# LG4. A resize lets time-outs overtake answers

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A resize, an upgrade of the daemon or a table loss lets time-outs overtake an upstream's timely answers.
Four resizes reversed 15 to 99 approved payments.

**Cause.** By reading, the filter discards the answers meanwhile, and the engine does not know.

**To try.** Let a deadline ask the filter whether it may have kept a peer waiting.

**Test.** [`ledger/table_change_lets_time_outs_overtake.py`](../../tests/finds/ledger/table_change_lets_time_outs_overtake.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
