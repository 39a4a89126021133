# L1. A decoder that saved its own state counted its input twice

Status: fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them. No release had it.

**How it showed.** After a restart, 10 of 10 bills of 30 were charged as 60.

**Cause.** The new decoder loaded its sum from the state, and the first fix of K11 then gave it the same items again.

**Fix.** No message is replayed any more. A decoder that sets the state or puts a row for a message does not hold it. See [K11](K11-aggregator.md), also for the cost.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_decoder_that_saves_its_input_has_it_once_after_a_crash`.
