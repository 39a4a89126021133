# Y8. A write that a handler had queued and called done was sent twice

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A batching handler completed each promise when it took the write. Another step's flush carried an open step's payment out, and a kill repeated it.

**Cause.** The fix of [J10](J10-unflushed-writes.md) took a completed promise to mean that the write had left the handler.

**Fix.** It no longer looks at the promise.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_queued_write_stays_with_its_step_when_another_step_flushes`.

**Cost.** Behind any handler with a `flush()` of its own, another step's flush can divide a step's writes into two messages in a closed step's list.
