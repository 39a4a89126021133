# K11. What a Netty handler keeps between messages was lost in a crash

Status: partly fixed

**Found by** the project's own manual, which admitted it. An independent test of Java, by a model that had not written the code,
then reproduced it.

**How it showed.** A decoder gathered lines until "end". After a kill between two acknowledged lines, 10 of 10 batches lacked
their first.

**Cause.** Each message's step committed although the message was only in the decoder's fields.

**Fix.** Fields cannot be saved, but the input that made them can. `Probes` puts a handler on each side of every decoder that
channels do not share. While one has passed nothing on since its last input, `Input` appends each message to a note in the table,
in that message's own step. The step in which the decoder gives something removes the note, also if that is a timer's. After a
restart or an undone step, the noted messages go through the pipeline again in a replay, whose effects are dropped. A decoder that
no longer gathers them fails that replay.

A note has at most 256 KiB, in rows of 4 KiB, so that it grows in linear time. Each message in it follows its sequence (8 bytes)
and size (4 bytes). Past the limit, or if several steps of the connection may be out, an empty note takes its place, and the
session is reset where it would have been replayed. So it is if the sequences show that another program has served the session
meanwhile. Netty's compression and TLS handlers are known to have state that no replay restores, so their sessions are reset too.

**Wrong turns.** The first plan was only to note that a decoder holds something, and to reset the session. That loses a session at
each restart for every decoder that drops a heartbeat. One probe behind the last decoder would replay messages that a handler
between two decoders had dealt with. Replaying every message whose step changed nothing would cover plain handlers, but would
repeat their calls to a database. For the same reason a decoder with no reader behind it counts as the application, and is not
replayed.

**What remains.** The channel cannot see the fields of a handler that is no decoder, of a decoder that keeps something while it
passes something else on, or of an encoder of the application's own. They are still lost in a crash, and not set back by an undone
step. Nothing tells such a handler from one that keeps nothing, and resetting on doubt would reset every session.

**Tests.** `tests/java/test_netty_bytes.py`: `test_what_a_decoder_has_gathered_survives_crashes`, the three tests after it, and
`test_a_compressed_stream_is_whole_under_load_and_is_reset_by_a_restart`.

**Cost.** Pipelines have more handlers, and are inspected before each message, which is also copied once more. A decoder that only
filters has its dropped messages saved and replayed, unless it is `@Sharable`. With this and the other changes to the channel, an echo of short lines
fell from about 66,000 a second to 42,000, in two runs of each on a busy machine with only the JVM's first compiler.
