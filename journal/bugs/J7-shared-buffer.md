# J7. A `ByteBuf` that was written twice went out as NUL bytes

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A constant line end was sent once, then as zeros, and then not at all.

**Cause.** The channel summed the sizes of the flushed buffers, and then read each, which moved a shared reader index.

**Fix.** Each write is copied when it reaches the channel, and no index moves.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_buffer_that_is_written_twice_is_sent_twice`.

**Cost.** None.
