# K11. What a Netty handler keeps between messages was lost in a crash

Status: fixed

**Cured by** [the contract](../netty-contract.md). A field is now declared as kept or transient, and a kept one is saved with its step. Its test is `test_the_count_of_a_handler_that_is_no_decoder_follows_races_and_crashes` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** the project's own manual, which admitted it. An independent test of Java, by a model that had not written the code,
then reproduced it.

**How it showed.** A decoder gathered lines until "end". After a kill between two acknowledged lines, 10 of 10 batches lacked
their first.

**Cause.** Each message's step committed although the message was only in the decoder's fields.

**Fix.** Fields cannot be saved, so the session is reset where they are lost. `Probes` puts a handler on each side of every decoder
that channels do not share, and `Decoder` compares the decoder's fields before and after each message. A field holds input once it has changed for a message
that was neither passed on nor saved. It stops when it changes with an output or a save, or is as `channelActive` left it. While a decoder holds input,
`Input` keeps an empty note in the table, which is put and taken in the steps of the messages, or of a timer that ends the batch.
A restart resets a session that has the note. Netty's compression and TLS handlers always have state, so their sessions are reset too.
[U2](U2-write-lost-in-a-rebuild.md) has what happens when a step is undone.

The binding's style forbids reflection, and `Layout` is now its one exception. Calls alone cannot tell a decoder that drops a keep-alive from one that keeps an item,
or one that answers a heartbeat from one that acknowledges an item, and their fields can. `Layout` opens no class of the JDK. Where a field cannot be read, or a decoder uses an attribute, a timer,
a static map or a shared object, the earlier rule applies as well: a message with no visible effect counts as held until the next output.

**Wrong turns.** The first fix saved the messages and gave them to the pipeline again, to spare the reset. It charged bills twice
([L1](L1-decoder-counts-twice.md)), stopped a gateway ([L2](L2-sign-on-replayed.md)), repeated payments
([L3](L3-payments-handled-again.md)) and reset idle terminals ([L9](L9-heartbeats-reset-idle.md)). A replay is right only for a
pipeline that does nothing else with its input, which the channel cannot know. That design is kept as
[a patch](../experiments/java/replay-gathered.patch). The second fix watched only calls, and left [U3](U3-gathered-input-lost.md),
[U7](U7-keep-alives-reset-idle-terminals.md) and [L3](L3-payments-handled-again.md).

**What remains.** The channel does not look at a handler that is no decoder, or at an encoder of the application's own. Nor can it see that a decoder keeps a
message if it passes something on for the same message, or keeps it in another class's static field. These are still lost in a crash. The last was reset under the second fix,
and is the price of sparing decoders that drop keep-alives.

**Why no full cure exists.** Take three handlers whose field changes with each message. One counts for a log, one numbers its requests, and one notes that it has entered its channel in a map.
Their calls and their fields can be exactly alike. After a crash the first may go on, the second needs its field back or a reset, and the third needs it empty, so that it enters the new channel.
So neither saving fields nor resetting is right for all three, and resetting on doubt would reset nearly every session at every restart. A decoder is different, since
its job is to pass messages on, and a change with no output is most likely input. Beyond that, only the application knows what must last, and the state and rows are there for that.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_crash_resets_only_the_session_whose_decoder_holds_input`,
`test_a_batch_that_a_timer_has_finished_is_not_gathered_again` and
`test_a_compressed_stream_is_whole_under_load_and_is_reset_by_a_restart`.
`tests/java/test_netty_fields.py` has the rest. Its tests of answered items, of heartbeats, of a last decoder and of keep-alives were seen to fail before the fields were read.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** A restart resets a session that is halfway through an unsaved batch. So it does, needlessly, if a decoder changes a field for a message that it drops or
answers, as a count of heartbeats, unless that field is `transient`. Each decoder's fields are copied twice for each message, up to 512 values of each. Pipelines have more handlers, and are inspected before each message. With
the first fix and the other changes to the channel, an echo of short lines fell from about 66,000 a second to 42,000, in two runs of
each on a busy machine with only the JVM's first compiler. That has not been measured again.
