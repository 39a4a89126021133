# J15. A step that lost a race was read again through an empty aggregator

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** With no crash, about 150 of 200 batches were booked as empty.

**Cause.** The step was undone, and the decoder's fields were not.

**Fix.** The session is reset if the decoder had earlier messages of the batch only in its fields. If it has saved them, the pipeline
is built again, and the batch is read whole. See [K11](K11-aggregator.md), also for the replay that was tried first.

Since the fix of [U2](U2-write-lost-in-a-rebuild.md), the decoder alone is set back, and the pipeline stays.

**Tests.** `tests/java/test_netty_bytes.py`: `test_an_unsaved_batch_that_loses_a_race_is_reset_and_not_booked` and
`test_a_saved_batch_that_loses_a_race_is_read_again_whole`.

**Cost.** With an aggregator that saves nothing, a lost race costs the session.
