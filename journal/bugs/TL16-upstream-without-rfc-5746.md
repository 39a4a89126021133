# TL16. Every policy with TLS 1.2 took an upstream that lacks RFC 5746

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** `modern` connected to a server that OpenSSL's own client refuses.

**Cause.** It was allowed because Holdfast never renegotiates. But in that RFC's attack the victim makes only a first handshake, and it is the server
that renegotiates.

**Fix.** Only `legacy` allows it, and the log names that policy.

**Test.** `test_only_legacy_goes_on_with_a_server_that_lacks_rfc_5746` in `tests/tls/test_upstreams.py` failed before.

**Cost.** Such an upstream needs `legacy`.
