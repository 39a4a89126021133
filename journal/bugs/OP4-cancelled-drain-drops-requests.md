# OP4. After a cancelled drain, requests behind its FIN are not handled

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** After `drain --cancel`, a request that crosses the drain's FIN is not handled, and its session is reset.
All 20 sessions ended as `handler_failed`. After a restart during the drain, their requests stayed set aside instead.

**Cause.** `CallbackConnection::send` asks whether a drain is on now, and not whether one has ended this session's output.

**Fix.** The session stores that a drain has ended its output. An answer to it is then no error, and is kept as an undelivered row.

**Test.** `test_a_request_behind_the_fin_of_a_cancelled_drain_is_handled` in `tests/python/test_leftovers.py`.

**Cost.** A drain can leave rows to settle. A peer that ignores the FIN is reset once 256 KiB of answers have been kept for it.
