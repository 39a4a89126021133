# B16. From another thread, one flush was several messages in the closed step's list

Status: fixed

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** A handler on a `StepExecutorGroup` wrote a header and a body, and flushed once. The closed step listed two
messages.

**Cause.** Each write is a task of the event loop, and the channel flushed after each task.

**Fix.** The channel's own flush comes only at the end of the step. See [J10](J10-unflushed-writes.md). Another step's write that
comes between the two still parts them, as [J3](J3-order-of-writes.md) requires.

**Tests.** `tests/java/test_netty_bytes.py`: `test_what_another_thread_flushes_together_is_listed_as_one_message`.

**Cost.** None.
