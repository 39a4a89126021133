# LG3. A resize lets reversals overtake payments

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A payment that is sent during a resize or an upgrade of the daemon can be overtaken by its reversal.
Nearly all such payments were.

**Cause.** By reading, a frozen table discards input and keeps no note of it.

**To try.** Count such a session as having hidden input.

**Test.** [`ledger/table_change_lets_reversal_overtake.py`](../../tests/finds/ledger/table_change_lets_reversal_overtake.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
