# OP4. After a cancelled drain, requests behind its FIN are not handled

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** After `drain --cancel`, a request that crosses the drain's FIN is not handled, and its session is reset.
All 20 sessions ended as `handler_failed`. After a restart during the drain, their requests stayed set aside instead.

**Cause.** `CallbackConnection::send` asks whether a drain is on now, and not whether one has ended this session's output.

**To try.** Store that fact with the session.

**Test.** [`tools/cancelled_drain_drops_requests.py`](../../tests/finds/tools/cancelled_drain_drops_requests.py) shows it, and is expected to fail.
