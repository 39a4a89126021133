# L3. A handler ahead of a filtering decoder handled answered payments again

Status: fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them. No release had it.

**How it showed.** After one dropped heartbeat and a restart, five answered payments had been booked ten times outside the store.

**Cause.** The decoder seemed to hold the heartbeat, so the first fix of K11 saved every later message and replayed it through the
whole pipeline.

**Fix.** No message is replayed any more. The filter's fields show that it has not kept the heartbeat, so its session goes on. See [K11](K11-aggregator.md), also for the cost, and
[U7](U7-keep-alives-reset-idle-terminals.md) for filters whose fields cannot be read.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_payment_that_follows_a_dropped_heartbeat_is_not_handled_again`. It now requires that the session goes on, and was seen to fail
without the reading of fields.
