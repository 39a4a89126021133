# Y42. A batch that a decoder kept through a static field was lost in silence

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** Four of four bills of 35 were charged 5 after a kill.

**Cause.** The fix of [K11](K11-aggregator.md) took a static field for a place of input only if its type was a map.

**Fix.** Every static field of the decoder counts, but for values, buffers, attribute keys and loggers.

**Tests.** `tests/java/test_netty_fields.py`: the case `service` of `test_a_decoder_whose_fields_show_no_change_may_hold_input_elsewhere`, seen to fail without the fix.

**Cost.** More decoders that drop keep-alives need `transient`. See [U7](U7-keep-alives-reset-idle-terminals.md).
