# U1. A saved batch was emptied by a lost race

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A decoder saved each item and loaded them in `channelActive`, as the manual says. When the step that ended the batch lost a race on
a pipeline that had just been built, it came again with emptied fields. 8 of 10 bills of 30 were charged 0, with no fault.

**Cause.** An undone step built the pipeline again only if that same pipeline had seen its decoder save a message.

**Fix.** A decoder that asks for the current step in `channelActive` is taken to load its fields there, so every undone step builds its pipeline again.

**Wrong turns.** Building every pipeline again after every lost race would need no such sign. It would also empty the fields of all other handlers,
and run `channelInactive`, in programs that have no need of it. A decoder that loads its fields anywhere else is still known only once it has saved.

Since the fix of [U2](U2-write-lost-in-a-rebuild.md), the decoder alone is set back, and the pipeline stays.

**Tests.** `tests/java/test_netty_races.py`: `test_a_batch_that_was_loaded_and_not_yet_saved_again_is_whole_after_a_lost_race`.

**Cost.** More pipelines are built again. See [U9](U9-rebuild-stalls-everyone.md).
