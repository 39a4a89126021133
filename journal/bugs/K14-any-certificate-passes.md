# K14. Any certificate from a trusted authority passed as a client's

Status: partly fixed

The documents of 0.3.0 admitted it, and an independent test of TLS showed a server's certificate passing as a client's, and the reverse.
s2n-tls 1.5.7 verifies the chain, and not its purpose.

After the handshake, libcrypto now checks the key usages of each certificate in the chain against the peer's role.
`test_a_certificate_for_servers_is_not_a_clients` in `tests/tls/test_trust.py` and `test_the_certificate_is_verified` in
`tests/tls/test_upstreams.py` show it. A peer whose certificate was issued for the other role is now refused.

Revocation is still not checked, and the application is still not told which certificate came. Both need new options or calls.
