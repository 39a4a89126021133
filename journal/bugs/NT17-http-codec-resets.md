# NT17. `HttpServerCodec` resets a session that is answered in a later step

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, `HttpServerCodec` resets every session whose request is answered in a later step.
All ten requests that went to an upstream were reset, and so were ten that `exceptionCaught` answered. A separate decoder and encoder work.

**Cause.** The codec queues each request's method until it is answered, and that queue counted as part of a message.

**Fix.** The queue is now kept with the session, as a text. It is left out while it is empty, so 0.5.0 can still be rolled back to.

**Test.** `test_another_step_streams_the_answer_to_an_http_request_after_a_crash` in `tests/java/test_netty_stored.py`.

**Cost.** A save for each request that a later step answers.
