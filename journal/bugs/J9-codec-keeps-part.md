# J9. The guard against a kept part of a message missed codecs

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** With a wrong framing and a `ByteToMessageCodec` or a `CombinedChannelDuplexHandler`, 10 of 10 sessions lost
acknowledged input in a kill, and were answered without it.

**Cause.** The guard applied only if the pipeline had a `ByteToMessageDecoder`, and these two hide theirs.

**Fix.** A probe before each of the three kinds checks, when the decoder returns, whether it still has unread bytes of the buffer
that it was given. That covers a second decoder too, which the old guard did not. See [K11](K11-aggregator.md).

**Wrong turns.** Dropping the test of the class would reset handlers that merely do not read their buffer. Asking only whether the
decoder gave anything misses a message that has one whole record and part of the next.

**Tests.** `tests/java/test_netty_bytes.py`: `test_any_decoder_that_keeps_part_of_a_message_resets_its_session`.

**Cost.** That of K11.
