# U7. A decoder of bytes that skips keep-alives had its idle sessions reset by a restart

Status: fixed

**Cured by** [the contract](../netty-contract.md). No decoder is suspected of holding input any more. Its test is `test_a_decoder_goes_on_after_a_crash` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A `ByteToMessageDecoder` with no fields skipped empty lines, and a restart reset 10 of 10 idle terminals. 0.3.0 kept them.

**Cause.** As in [L3](L3-payments-handled-again.md), it seemed to hold what it dropped, since its calls are those of a decoder that keeps the line.

**Fix.** The channel reads the decoder's fields, and a message that leaves them unchanged is not held ([K11](K11-aggregator.md)).

**What remains.** A decoder with a field that cannot be read, such as a logger or a shared service, could have put the message there, so it is still reset. Marking the field as `transient` spares it.

**Tests.** `tests/java/test_netty_fields.py`: `test_keep_alives_that_a_decoder_of_bytes_skips_cost_no_session`, seen to fail without the fix.
`test_a_decoder_whose_fields_show_no_change_may_hold_input_elsewhere` checks that the fix excuses too little rather than too much.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** See K11.
