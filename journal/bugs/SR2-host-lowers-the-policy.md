# SR2. A low security level in openssl.cnf let weak certificates through every policy

Status: fixed

**Found by** a check of the code's assumptions against the RFCs and OpenSSL's manual, by a model that had not written the code.

**How it showed.** At level 0, `modern` served clients with 512-bit keys and with MD5 signatures.

**Cause.** Only `legacy` set a level.

**Fix.** The other policies raise it to 2. All policies also clear the host's options for unsafe renegotiation and against the extended master secret.

**Test.** `test_a_lax_host_lets_in_no_more_than_the_policy_lists` in `tests/tls/test_trust.py` failed before.

**Cost.** Peers that passed only by the host's setting need `legacy`.
