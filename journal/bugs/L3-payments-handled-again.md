# L3. A handler ahead of a filtering decoder handled answered payments again

Status: partly fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them. No release had it.

**How it showed.** After one dropped heartbeat and a restart, five answered payments had been booked ten times outside the store.

**Cause.** The decoder seemed to hold the heartbeat, so the first fix of K11 saved every later message and replayed it through the
whole pipeline.

**Fix.** No message is replayed any more. The filter still seems to hold the heartbeat, so the restart resets
that session unless the filter is `@Sharable`. See [K11](K11-aggregator.md), also for the cost.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_payment_that_follows_a_dropped_heartbeat_is_not_handled_again`.
