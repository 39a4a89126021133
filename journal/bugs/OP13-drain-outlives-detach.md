# OP13. After a drain and `holdfast detach`, the gateway never listens again

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** After a drain and `holdfast detach`, the running gateway refuses every connection.
`drain --cancel` then fails, since there is no daemon.

**Cause.** By reading, the detach deletes the drain's file but leaves its rate in the health pages.

**To try.** End the drain before the daemon stops.

**Test.** [`tools/drain_outlives_detach.py`](../../tests/finds/tools/drain_outlives_detach.py) shows it, and is expected to fail.
