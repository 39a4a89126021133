# NT18. A chunked HTTP response from an upstream's step resets the upstream

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, writing a chunked HTTP response from an upstream's step resets that upstream.
A `FullHttpResponse` works.

**Cause.** By the log, the encoder has kept state, so the message must be copied, and `Writes.unchanging` cannot copy a `DefaultHttpResponse`.

**To try.** Copy Netty's HTTP heads explicitly.

**Test.** [`netty/streamed_response_resets_upstream.py`](../../tests/finds/netty/streamed_response_resets_upstream.py) shows it, and is expected to fail.
