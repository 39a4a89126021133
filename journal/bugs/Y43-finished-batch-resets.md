# Y43. A header that stayed in a field made every restart reset an idle session

Status: fixed

**Cured by** [the contract](../netty-contract.md). A field is now declared as kept or transient, and a kept one is saved with its step. Its test is `test_half_a_batch_outlives_crashes_and_leaves_with_its_session` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A decoder passed its bill on and cleared the sum, but left the name for the next bill to overwrite. A restart reset four of four. No release had it.

**Cause.** The fix of [K11](K11-aggregator.md) released only the fields that changed with the output.

**Failed attempt.** An output that emptied one held field also released those with numbers and strings. A decoder with two separate batches then lost one in silence ([Y64](Y64-sum-beside-a-batch-lost.md)), so that is undone.
The channel sees the same changes in both cases, and cannot tell them apart.

**Why it is open.** A list that is emptied only when the next batch begins counts as held too, since it may be a second batch. 0.3.0 kept such sessions. The rule stays, because without it
acknowledged items are lost in silence ([U3](U3-gathered-input-lost.md)), which is worse than a reset. A decoder avoids both if it empties all its fields at the end of a batch.

**Tests.** `tests/java/test_netty_known.py`: `test_a_header_that_stays_in_a_field_after_its_batch_costs_no_session` and `test_a_finished_batch_that_stays_in_a_list_costs_no_session`, as expected failures.
