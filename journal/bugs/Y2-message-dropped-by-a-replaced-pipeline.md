# Y2. Messages fell off the end of a pipeline that had been replaced

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** With several steps for each connection, one payment lost a race while five others were on a pool between two handlers. Those five committed
with no effect and no reply. No release had it.

**Cause.** The old pipeline's handlers were removed, and only a step that wrote to its channel was undone.

**Fix.** Replacing a channel undoes every open step of its input, and any other step of that connection that goes on to use the old pipeline.

Since the fix of [U2](U2-write-lost-in-a-rebuild.md), the decoder alone is set back, and the pipeline stays.

**Tests.** `tests/java/test_netty_races.py`: `test_a_message_that_is_between_two_handlers_outlasts_their_replacement`.

**Cost.** Those steps run again.
