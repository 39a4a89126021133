# Y48. Two steps that passed two decoders in different orders waited for each other

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** With a pool between two saving decoders, a second message overtook the first, and neither was answered. No release had it.

**Cause.** The fix of [U21](U21-item-overtakes-saved-batch.md) made each step wait for the one before it at each decoder.

**Fix.** A step does not wait for one that already waits for it.

**Tests.** `tests/java/test_netty_fields.py`: `test_steps_that_pass_two_decoders_in_different_orders_do_not_wait_for_each_other`, seen to fail without the fix.

**Cost.** If the overtaking step is then undone, the session is reset.
