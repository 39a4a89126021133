# NT8. A renamed kept attribute is lost in silence

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a release that lacks a stored kept attribute serves on without it.
Totals of 300 were 0.

**Cause.** By reading, all attributes share one slot, whose keys nobody checks.

**To try.** Claim each attribute by name.

**What is unsound.** A key may be declared only when its class loads, so keys must be declared before `bind()`.

**Test.** [`netty/renamed_attribute_is_lost.py`](../../tests/finds/netty/renamed_attribute_is_lost.py) shows it, and is expected to fail.
