# K14. Any certificate from a trusted authority passed as a client's

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of TLS showed a server's certificate passing as a client's, and the reverse.
s2n-tls 1.5.7 verifies the chain, and not its purpose.

After the handshake, libcrypto now checks the key usages of each certificate in the chain against the peer's role.
`test_a_certificate_for_servers_is_not_a_clients` in `tests/tls/test_trust.py` and `test_the_certificate_is_verified` in
`tests/tls/test_upstreams.py` show it. A peer whose certificate was issued for the other role is now refused.

A revocation list in the file of authorities was passed over in silence, although that is where an operator who knows OpenSSL would put it. Such lists
are now read with the authorities, and each certificate of the chain is looked up in them. A damaged list stops the start. Their signatures and dates
are not checked: whoever can write that file can add an authority anyway, and a list that has expired must not let a revoked certificate back in.
s2n-tls has a hook for this, but it wants a list for every issuer, and would refuse all peers of an authority that has none.
`test_a_revoked_certificate_is_refused` and `test_a_damaged_revocation_list_stops_the_start` in `tests/tls/test_trust.py` show it, and
`test_the_certificate_is_verified` does for upstreams. It costs one lookup for each certificate and list in a handshake.

The application was not told which certificate came, so one client of an authority could claim to be another. The subject and the SHA-256 fingerprint are now saved with the session, and handlers,
steps, Streams and Netty's channels give them. They are written again with each of that session's batches, which adds 80 bytes and the subject. A session that began under 0.4.0 has none.
The tests with `clients_certificate` in their names, in `tests/tls`, check both values before and after a restart.
