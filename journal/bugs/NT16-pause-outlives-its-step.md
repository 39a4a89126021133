# NT16. A pause was no part of its step

Status: partly fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** An attempt called `setAutoRead(false)` and lost its race. The next attempt did not pause, so nothing ever resumed the channel.
Behind `FlowControlHandler`, a lost race reset the session.

**Cause.** As in [NT21](NT21-timers-are-not-undone.md), the call took effect at once.

**Fix.** A pause is undone with its step, and so is `FlowControlHandler`'s flag. A read or a resume waits for the commit.

**What remains.** A crash ends a pause, unless `channelActive` pauses again from the session's state. Storing the pause was rejected, because one that
a message's timer was to end would then last for ever.

**Test.** The case `pause` of `test_an_attempt_that_loses_a_race_leaves_nothing_behind`, and the case `flow`, in `tests/java/test_netty_attempts.py`,
seen to fail without the fix.

**Cost.** The next message is read only after the commit that asked for it.
