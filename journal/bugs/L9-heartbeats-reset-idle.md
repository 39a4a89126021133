# L9. Heartbeats made a restart reset idle terminals

Status: fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them. No release had it.

**How it showed.** A decoder answered 300 heartbeats of 1 kB from each of ten terminals, and a restart reset all ten.

**Cause.** The first fix of K11 saved each heartbeat as gathered input. It reset the session past 256 KiB, or at any size with
`stepsPerConnection` above 1.

**Fix.** No message is replayed any more. A decoder that answers a message does not hold it. See [K11](K11-aggregator.md), also for the cost.

**Tests.** `tests/java/test_netty_bytes.py`: `test_heartbeats_that_a_decoder_has_answered_cost_no_session`.
