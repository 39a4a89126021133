# Y49. Two pipelines of Netty's own decoders lost their sessions

Status: fixed

**Cured by** [the contract](../netty-contract.md). No decoder is suspected of holding input any more. Its test is `test_a_decoder_goes_on_after_a_crash` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** With `stepsPerConnection(8)` and Netty's HTTP aggregator, a request lost a race after a later one had committed, and the session was reset. With `JsonObjectDecoder` and an empty line as a keep-alive,
a restart reset four of four idle terminals. 0.3.0 kept both.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) noted each part of the request as a change, although together they left the aggregator as it was.

**Fix.** A step that leaves a decoder as it found it, with nothing held, has nothing to undo there.

**What remains.** `JsonObjectDecoder` changes a field for an empty line, so it seems to hold that line, and a field of Netty's cannot be marked `transient`. Drop such lines in a handler before it.
The rule stays, because without it an aggregator's acknowledged input is lost in silence ([K11](K11-aggregator.md)), which is worse than a reset.

**Tests.** `tests/java/test_netty_fields.py`: `test_a_batch_that_came_whole_in_one_step_needs_no_setting_back`, seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** None.
