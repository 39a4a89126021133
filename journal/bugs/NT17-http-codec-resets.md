# NT17. `HttpServerCodec` resets a session that is answered in a later step

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, `HttpServerCodec` resets every session whose request is answered in a later step.
All ten requests that went to an upstream were reset, and so were ten that `exceptionCaught` answered. A separate decoder and encoder work.

**Cause.** By the log, `Stock` requires the codec's queue of methods to be empty, and does not set it back.

**To try.** Keep that queue with the session.

**Test.** [`netty/http_answer_from_upstream_resets.py`](../../tests/finds/netty/http_answer_from_upstream_resets.py) shows it, and is expected to fail.
