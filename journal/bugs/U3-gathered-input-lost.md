# U3. Two kinds of decoder lost the input that they held

Status: fixed

**Cured by** [the contract](../netty-contract.md). A field is now declared as kept or transient, and a kept one is saved with its step. So is an attribute. A timer that a message has set cannot write or save. Its test is `test_half_a_batch_outlives_crashes_and_leaves_with_its_session` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** After a restart, 10 of 10 bills of 35 were charged 5. In one case the decoder was the pipeline's last handler. In the other it had
passed a heartbeat on since the items.

**Cause.** A last handler was taken to hold nothing, and any output was taken to end a batch.

**Fix.** A `MessageToMessage` decoder at the end of a pipeline is watched like any other, and its writes count as its output.

The channel now reads the decoder's fields ([K11](K11-aggregator.md)). A heartbeat that leaves the batch's field alone does not end the batch, and a `ByteToMessage` decoder at the end of
a pipeline holds input if a message changes its fields and it does not answer.

**What remains.** A batch that is kept only where the channel cannot read, as in an attribute or a timer, still seems to end with any output. Holding it beyond that would reset every session that had ever dropped a message.

**Tests.** `tests/java/test_netty_races.py`: `test_a_crash_resets_a_session_whose_last_handler_is_a_decoder_that_holds_input`. `tests/java/test_netty_fields.py`:
`test_a_batch_is_held_although_its_decoder_has_answered_or_passed_on` and `test_a_decoder_of_bytes_that_is_the_last_handler_can_hold_input`, both seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** A last decoder that changes a field for a message, and neither answers nor saves it, has its session reset by a restart unless the field is `transient`.
