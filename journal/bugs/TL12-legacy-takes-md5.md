# TL12. The policy `legacy` took certificates that were signed with MD5

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** Such a client was served in both versions.

**Cause.** OpenSSL allows SHA-1 only at level 0, which allows any hash.

**Fix.** The check of each certificate refuses MD2, MD4, MD5 and MDC-2, except in the trusted one, whose signature means nothing.

**Test.** `test_a_lax_host_lets_in_no_more_than_the_policy_lists` in `tests/tls/test_trust.py` failed before.

**Cost.** Such a peer needs a new certificate.
