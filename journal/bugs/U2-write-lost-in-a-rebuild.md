# U2. A write to a channel that had just been replaced was lost

Status: partly fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** One step found a terminal's channel and called a database. Meanwhile a step of that terminal lost a race, so its pipeline was built
again. The first step's approval went to the old channel and failed, the step committed, and no closed step listed the approval.

**Cause.** The old channel looked like that of a connection that has ended.

**Fix.** A step that was open when a channel was replaced, and then writes to the old one or asks whether it is open, ends as if it had lost a race.
It comes again and finds the new channel. Most such writes are now passed on instead: see [Y1](Y1-two-steps-undo-each-other.md).

**What remains.** Between the old channel's `channelInactive` and the new one's `channelActive`, the application's own map or `ChannelGroup` lacks the
terminal. No step is taken in that time, but one that is already running on another thread can broadcast then and miss it, and the channel cannot see
that. Nor does a channel that the application keeps past its `channelInactive` lead to the new one. Only pipelines whose decoders save or hold
input are ever replaced.

**Wrong turns.** These were reasoned through and not built. Undoing every step that is open during a replacement makes each loser cause more losers.
Waiting for all open steps first stalls the server for the slowest, at every race. Running `channelActive` again on the same decoder would double the
items of one that adds to its fields there.

**Tests.** `tests/java/test_netty_races.py`: `test_a_write_reaches_a_terminal_whose_channel_was_replaced_after_it_was_found`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** Such a step runs twice.
