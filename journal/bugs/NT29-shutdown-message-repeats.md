# NT29. A message that closed the server channel stopped later starts too

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** An operator's shutdown message came again at each of ten starts.

**Cause.** Serving stopped before that message's step could commit.

**Fix.** The server channel closes once the step is over.

**Test.** `test_a_message_that_closes_the_server_channel_does_not_come_again` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** A step must not wait for the server channel's `closeFuture()`.
