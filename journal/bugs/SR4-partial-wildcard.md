# SR4. A partial wildcard named an upstream

Status: fixed

**Found by** a check of the code's assumptions against the RFCs and OpenSSL's manual, by a model that had not written the code.

**How it showed.** `issuer.bank.example` took a certificate for `i*.bank.example`, and the name `.bank.example` took any in that domain.

**Cause.** Both are defaults of `X509_check_host`. RFC 9525, section 6.3, forbids the first.

**Fix.** Partial wildcards are turned off, and a name that begins with a dot stops the start.

**Test.** `test_a_wildcard_stands_only_for_a_whole_label` in `tests/tls/test_upstreams.py` failed before. So did the next test.

**Cost.** Such certificates and names have to be replaced.
