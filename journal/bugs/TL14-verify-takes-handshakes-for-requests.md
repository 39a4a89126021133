# TL14. `verify` takes TLS 1.3 handshakes for unanswered requests

Status: open

**Found by** an independent test of TLS at 0.5.0, by a model that had not written the product.

**How it shows.** `verify` fails a sound gateway that has new, idle TLS 1.3 terminals, so `gateway-switch` takes it back.
Thirty such terminals were reported as unanswered. With TLS 1.2 it passed.

**Cause.** By reading, the version record compares TCP's offsets, so the client's Finished looks like a request. Handshake flights also count as replies.

**To try.** Give it the offsets of the clear text.

**Test.** [`tls/verify_takes_handshakes_for_requests.py`](../../tests/finds/tls/verify_takes_handshakes_for_requests.py) shows it, and is expected to fail.
