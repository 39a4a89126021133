# B7. A TLS client took its upstream's address from a common name, a DNS name or a URI

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
That got round an authority's constraints on addresses. s2n-tls offers each name of a certificate as text, without its type.

libcrypto now makes the match: an address must be an iPAddress, and a name cannot come from a URI. `test_the_certificate_is_verified` in
`tests/tls/test_upstreams.py` shows it. A certificate that has its address only as a name must be issued again.
