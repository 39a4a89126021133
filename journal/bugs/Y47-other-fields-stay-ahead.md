# Y47. After a lost race, fields outside a decoder's messages stayed ahead

Status: fixed

**Cured by** [the contract](../netty-contract.md). An undone step sets back the kept fields of every handler. Its test is `test_a_codec_numbers_each_committed_write_once_whatever_channel_active_does` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A codec's first answer had the number 2. A repeated payment was dropped by a `BitSet` of those seen. A handler behind a saving decoder counted payments of 10 and 20 as 40.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) sets back only what a decoder has visibly changed during a message. Building the pipeline again had also loaded every other handler anew.

**Fix.** A codec that loads its fields does so again for numbers that changed outside its messages ([Y41](Y41-codec-number-sent-twice.md)). A `BitSet` is now read.

**What remains.** The fields of a handler that is no decoder are not set back. That is so in 0.3.0, and was so in every pipeline without a saving decoder. Such a handler must read the state or a row in each step.
Nor is an object set back that the channel cannot read, unless the decoder loads it in `channelActive`.
Building the pipeline again is not brought back, because that lost approvals and broadcasts in silence ([U23](U23-event-lost-in-a-rebuild.md), [U29](U29-live-channel-is-null.md) and U2),
and stalled every session, in programs that kept to the manual.

**Wrong turns.** These were reasoned through and not built. Setting back such a handler's numbers would undo what other connections' steps have done to it. Running its `channelActive` again would repeat
whatever it registers there. Resetting whenever one of its fields has changed would cost nearly every loser its session.

**Tests.** `tests/java/test_netty_fields.py`: `test_a_codec_loads_a_number_again_that_its_step_changed_on_another_thread` and `test_a_message_that_comes_again_is_not_dropped_as_a_repeat`, both seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** See Y41.
