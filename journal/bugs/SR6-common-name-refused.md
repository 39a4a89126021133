# SR6. `CN=` did not work for an address, or beside a DNS name

Status: partly fixed

**Found by** a check of the code's assumptions against the RFCs and OpenSSL's manual, by a model that had not written the code.

**How it showed.** `CN=198.18.0.2` refused a certificate with just that common name. A common name beside another dNSName was refused too, and the log
advised the setting that was in use.

**Cause.** An address was sought only among the iPAddress names, and OpenSSL ignores the subject beside a dNSName.

**Fix.** An address may be the common name of a certificate that has no alternative names. The second refusal stays, since the authority has then said
which names it vouches for, and `test_a_common_name_counts_if_the_client_asks_for_it` demands it. The log now advises one of those names.

**Test.** `test_a_common_name_may_be_an_address` in `tests/tls/test_upstreams.py` failed before.

**Cost.** None.

RFC 6125, section 6.4.4, forbids a client to look at the common name of a certificate that has a DNS name, and RFC 9525 forbids it altogether. Accepting it would admit a name that the authority has not vouched for, so nothing is left to fix.
