# J15. A step that lost a race was read again through an empty aggregator

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** With no crash, about 150 of 200 batches were booked as empty.

**Cause.** The step was undone, and the decoder's fields were not.

**Fix.** The decoder is given the batch's earlier messages again, as after a restart. See [K11](K11-aggregator.md).

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_batch_that_loses_a_race_is_read_again_whole`.

**Cost.** That of K11.
