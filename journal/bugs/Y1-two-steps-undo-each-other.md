# Y1. Two slow steps could undo each other for ever

Status: partly fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** Each of two steps had found the other's channel. After one lost race they ran 33 times in 55 s, and neither committed. No release had it.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) undid a step that wrote to a replaced channel. That replaced the step's own channel, which undid the other.

**Fix.** Once the new channel is there, the old one passes such a step's `write()`, `writeAndFlush()` and `isOpen()` on to it, and the step commits.

**What remains.** A write through a handler's context or the pipeline, or with a promise of its own, and a close, still undo the step, so two such steps can still take turns.
A context's write may have passed some of the old encoders, so passing it on could encode it twice.

**Tests.** `tests/java/test_netty_races.py`: `test_a_write_reaches_a_terminal_whose_channel_was_replaced_after_it_was_found`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** None.
