# NT6. A `closeFuture()` listener that a message added never took effect

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A sign-on added a listener that signed off upstream. One of ten sign-offs came when the CLOSED steps raced, and none after a crash.

**Cause.** A restart, or another attempt at the CLOSED step, builds a new channel. That has only the listeners which its building adds.

**Fix.** A listener cannot be stored, so adding one in a message's step is refused, with advice. A `ChannelGroup`'s own listener is allowed, since it
only tidies the group.

**Test.** `test_a_close_listener_that_a_message_adds_is_refused` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** A listener that only tidies memory is refused too, since the channel cannot tell. It must move to `channelActive` or `channelInactive`.
