# TL14. `verify` takes TLS 1.3 handshakes for unanswered requests

Status: fixed

**Found by** an independent test of TLS at 0.5.0, by a model that had not written the product.

**How it shows.** `verify` fails a sound gateway that has new, idle TLS 1.3 terminals, so `gateway-switch` takes it back.
Thirty such terminals were reported as unanswered. With TLS 1.2 it passed.

**Cause.** By reading, the version record compares TCP's offsets, so the client's Finished looks like a request. Handshake flights also count as replies.

**Fix.** A TLS session tells its version record how far the clear text has been consumed and sent, and the counts follow those offsets. The drain's guess whether a terminal waits for an answer had the same mistake, and shares the fix.

**Test.** `test_a_handshake_is_neither_a_request_nor_a_reply` in `tests/tls/test_gateway.py` counted nine requests before, where there was one.

**Cost.** A TLS request counts when the application consumes it, and not when it is stored.
