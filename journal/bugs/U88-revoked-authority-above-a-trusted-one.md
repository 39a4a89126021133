# U88. An authority below a revoked one was still trusted

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The file of authorities had a root, an intermediate and the issuing authority below it, with the root's list that revoked the intermediate.
Terminals and upstreams of the issuing authority still passed.

**Cause.** The check of [K14](K14-any-certificate-passes.md) looks at the verified chain, which ends at the first certificate that the file has.

**Fix.** When the file is read, each of its authorities is noted as revoked if a list names it, or if all of its issuers in the file are revoked. Leaving those out
of the trusted ones would be shorter, but a file with no other would then stop the start, and the stored sessions with it.

The first fix matched issuers by name, so without key identifiers a sound namesake of the revoked issuer kept its subjects trusted. A later reading found that.
An issuer now saves a subject only if its key verifies that subject's signature.

**Test.** `test_an_authority_is_revoked_with_those_below_it` and `test_a_namesake_of_its_revoked_issuer_does_not_save_an_authority` in `tests/tls/test_trust.py` failed before.

**Cost.** One comparison for each revoked authority and certificate in a handshake.
