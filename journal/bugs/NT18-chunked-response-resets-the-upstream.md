# NT18. A chunked HTTP response from an upstream's step resets the upstream

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, writing a chunked HTTP response from an upstream's step resets that upstream.
A `FullHttpResponse` works.

**Cause.** The encoder has kept state, so the message must be copied, and the head of a response is not `Serializable`.

**Fix.** `Copy` copies the heads of Netty's requests and responses.

**Test.** `test_another_step_streams_the_answer_to_an_http_request_after_a_crash` in `tests/java/test_netty_stored.py`.

**Cost.** None.
