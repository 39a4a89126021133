# NT25. A Netty release that adds a kept field cannot be rolled back

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** A Netty release that adds a kept field cannot be rolled back once a session has stored it.
One terminal had connected under the bad release, so the old one stopped too, and none of ten sessions was served.

**Cause.** Loading stops at an unclaimed field, as designed, but no release can name the fields of a later one.

**To try.** Let the operator drop a stored name.

**What is unsound.** Carrying unknown fields along lets a rename pass in silence, and a later upgrade would load stale values.

**Test.** [`netty/rollback_refused_by_new_field.py`](../../tests/finds/netty/rollback_refused_by_new_field.py) shows it, and is expected to fail.
