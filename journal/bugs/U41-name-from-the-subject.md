# U41. A TLS client takes its upstream's name from the common name

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A certificate with the right common name and no alternative names was accepted, although the manual then asked for a dNSName.

**Cause.** The check of [B7](B7-address-from-a-name.md) left libcrypto's fallback to the subject on. RFC 9525 forbids that fallback.

**Attempt, undone.** One flag turns it off. But 0.3.0 accepted such certificates, and its manual did not ask for a dNSName, so an upgrade would have cut
a gateway off from an issuer whose certificate it does not control. The drill's own certificate is of that kind. The certificate must still come
from a trusted authority and have the right name, so the old behaviour is the smaller harm.

**Fix.** The fallback is off, and a client that needs it writes the server's name as `CN=issuer.example`. That needs no new option in four languages, and leaves a way to such an issuer. It matters where one
authority also signs terminals, whose common names are free text. The cost is an upgrade step that no start can check, since the certificate is seen only in the next handshake. The log then names the step.

**Tests.** `test_a_common_name_alone_is_not_the_servers_name` and `test_a_common_name_counts_if_the_client_asks_for_it` in `tests/tls/test_upstreams.py`.
