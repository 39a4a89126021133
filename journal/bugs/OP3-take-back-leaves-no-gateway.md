# OP3. A switch that is taken back can leave no gateway running

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** If `gateway-switch` takes a release back and the old one cannot start, no gateway runs and every session is reset.
All 50 sessions were lost when the old program needed the library of 0.4.0, and also when the store had too many rows for it (KB38).

**Cause.** By reading, `take_back` stops the new instances before the old release has stood by, and exits at the failure. `return_to_single` has the same order.

**To try.** Let the old release stand by first. If it cannot, keep the new one and say so.

**Test.** [`tools/take_back_after_library_upgrade.py`](../../tests/finds/tools/take_back_after_library_upgrade.py) and [`tools/failed_take_back_leaves_no_gateway.py`](../../tests/finds/tools/failed_take_back_leaves_no_gateway.py) show it, and are expected to fail.
