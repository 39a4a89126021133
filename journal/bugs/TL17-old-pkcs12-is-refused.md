# TL17. A PKCS #12 file with no password was refused as needing one

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** The file had the form that OpenSSL 1.1 writes.

**Cause.** That form uses RC2, which OpenSSL 3 keeps in its legacy provider, and every failure was put down to a password.

**Fix.** Bundles are decrypted in a library context of their own, which has that provider. A password is blamed only if the MAC fails.

**Test.** `test_a_bundle_from_an_old_openssl_needs_no_password` in `tests/tls/test_files.py` failed before.

**Cost.** None. Handshakes do not see the provider.
