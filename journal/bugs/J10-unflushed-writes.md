# J10. Unflushed writes were lost

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** `write()` and then `close()` committed 10 steps with no reply, and none was listed. Behind a
`ChunkedWriteHandler`, writes stayed in memory until a kill lost them.

**Cause.** Netty's close failed its outbound buffer before the channel's own flush, and that flush bypassed the pipeline.

**Fix.** A write belongs to its step once it reaches the channel, and Netty's buffer is not used. Before a close, and before each
commit, the step flushes through the pipeline of every channel that it has touched. A pipeline asks its channel for `eventLoop()`
at each event, which is how the step learns of a write that a handler has queued. One flush is now one message in a closed step's
list also when the encoder runs on another thread.

At first a second step's flush could still carry an open step's writes out of a queueing handler, so that they committed with the second step and
were sent twice after a crash. The probe behind each handler that has a `flush()` of its own now remembers whose writes that handler holds. Before
another step writes, flushes or closes through it, it flushes in the first step.

**Wrong turns.** Flushing after every write would be simpler, but would change the bytes of a handler that makes one frame of each flush.

**Tests.** `tests/java/test_netty_bytes.py`: `test_unflushed_writes_are_sent_to_any_channel_and_before_a_close` and
`test_a_queued_write_stays_with_its_step_when_another_step_flushes`.

**Cost.** Each step flushes once more. `isWritable()` is always true.
