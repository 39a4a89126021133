# Y46. Three more unsaved batches were lost in silence

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** Bills of 35 were charged 5 after a kill, if a heartbeat saved another part of the object that had the sum, if a task of the step added the items, or if an `EmbeddedChannel` gathered them.

**Cause.** The fix of [K11](K11-aggregator.md) let a save release a whole object, looked at the fields only when the decoder returned, and took every channel for a value.

**Fix.** A save releases only numbers and strings. A task counts as a place of input, like a timer. Only Holdfast's own channels are values.

**Tests.** `tests/java/test_netty_fields.py`: the cases `holder`, `task` and `embedded` of `test_a_decoder_whose_fields_show_no_change_may_hold_input_elsewhere`, all seen to fail without the fix.

**Cost.** A decoder that saves its list only now and then is reset until its next output.
