# K11. What a Netty handler keeps between messages was lost in a crash

Status: partly fixed

**Found by** the project's own manual, which admitted it. An independent test of Java, by a model that had not written the code,
then reproduced it.

**How it showed.** A decoder gathered lines until "end". After a kill between two acknowledged lines, 10 of 10 batches lacked
their first.

**Cause.** Each message's step committed although the message was only in the decoder's fields.

**Fix.** Fields cannot be saved, so the session is reset where they are lost. `Probes` puts a handler on each side of every decoder
that channels do not share. A decoder holds input from when it is given a message and neither passes anything on, sets the state,
puts a row nor writes, until it next passes something on. While a decoder holds input,
`Input` keeps an empty note in the table, which is put and taken in the steps of the messages, or of a timer that ends the batch.
A restart or an undone step resets a session that has the note. Netty's compression and TLS handlers always have state, so their
sessions are reset too.

If an undone step was the only one whose input a decoder held, or if a decoder saves its input, the pipeline is built again instead.

**Wrong turns.** The first fix saved the messages and gave them to the pipeline again, to spare the reset. It charged bills twice
([L1](L1-decoder-counts-twice.md)), stopped a gateway ([L2](L2-sign-on-replayed.md)), repeated payments
([L3](L3-payments-handled-again.md)) and reset idle terminals ([L9](L9-heartbeats-reset-idle.md)). A replay is right only for a
pipeline that does nothing else with its input, which the channel cannot know. That design is kept as
[a patch](../experiments/java/replay-gathered.patch). Excusing a decoder whose class has no fields worked, and spared
the sessions of filters, but needs reflection, which the project does not allow.

**What remains.** The channel cannot see the fields of a handler that is no decoder, or of an encoder of the application's own. Nor
can it see that a decoder keeps a message if it also passes on, saves or answers something for it, as one that acknowledges each
item of a batch does. These are still lost in a crash, and not set back by an undone step.

**Why no full cure exists.** Take two handlers that each count their messages in a field, one for a log and one to number its requests. Until the
crash they can make exactly the same calls. Afterwards the first session must go on and the second must not. So no rule that watches calls is right for
both, and reading the fields, which the binding's rule against reflection forbids, would not tell them apart either. A decoder that answers a heartbeat
and one that acknowledges an item are such a pair too. Resetting on doubt was tried for that pair, and is [L9](L9-heartbeats-reset-idle.md). For
handlers at large it would reset every session at every restart, so that the channel protected nothing. The line is therefore drawn where input
vanishes with no visible effect, which is reset. Beyond it, only the application knows what must last, and the state and rows are there for that.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_crash_resets_only_the_session_whose_decoder_holds_input`,
`test_a_batch_that_a_timer_has_finished_is_not_gathered_again` and
`test_a_compressed_stream_is_whole_under_load_and_is_reset_by_a_restart`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** A restart resets a session that is halfway through an unsaved batch. So it does, needlessly, if an unshared decoder has
dropped a message in silence and passed nothing on since. Pipelines have more handlers, and are inspected before each message. With
the first fix and the other changes to the channel, an echo of short lines fell from about 66,000 a second to 42,000, in two runs of
each on a busy machine with only the JVM's first compiler. That has not been measured again.
