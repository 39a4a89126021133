# TL7. An upstream that was given as 0.0.0.0 was spoken to in clear text

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** With `plain`, the upstream read the sign-on unencrypted although `upstream_tls` had its address.

**Cause.** The `Tls` was looked up by the socket's peer, which Linux had made 127.0.0.1, and a miss meant no TLS.

**Fix.** It is looked up by the address that was dialled.

**Test.** `test_an_upstream_gets_tls_whatever_address_the_kernel_connects_to` in `tests/tls/test_upstreams.py` failed before.

**Cost.** None.
