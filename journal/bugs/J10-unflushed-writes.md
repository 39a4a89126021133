# J10. Unflushed writes were lost

Status: partly fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** `write()` and then `close()` committed 10 steps with no reply, and none was listed. Behind a
`ChunkedWriteHandler`, writes stayed in memory until a kill lost them.

**Cause.** Netty's close failed its outbound buffer before the channel's own flush, and that flush bypassed the pipeline.

**Fix.** A write belongs to its step once it reaches the channel, and Netty's buffer is not used. Before a close, and before each
commit, the step flushes through the pipeline of every channel that it has touched. A pipeline asks its channel for `eventLoop()`
at each event, which is how the step learns of a write that a handler has queued. One flush is now one message in a closed step's
list also when the encoder runs on another thread.

**What remains.** While a step that has not flushed is still open on another thread, a second step's flush can carry its writes
out of a queueing handler. They then commit with the second step.

**Tests.** `tests/java/test_netty_bytes.py`: `test_unflushed_writes_are_sent_to_any_channel_and_before_a_close`.

**Cost.** Each step flushes once more. `isWritable()` is always true.
