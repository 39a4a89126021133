# L2. A decoder that took the sign-on stopped the gateway at every start

Status: fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them. No release had it.

**How it showed.** With ten idle terminals that had signed on, three starts in a row gave up as unfit.

**Cause.** The first fix of K11 replayed the sign-on with the state that had followed it. The decoder passed it on, which was taken
for a broken release.

**Fix.** No message is replayed any more. Such a decoder holds nothing, so its session goes on. See [K11](K11-aggregator.md), also for the cost.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_decoder_that_took_the_sign_on_keeps_its_session`.
