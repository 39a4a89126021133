# TL1. An appended revocation list could be ignored in silence

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A list in DER was appended to a PEM file of authorities, and the revoked terminal was still served. So it was with a PEM list
behind a Ctrl-Z or an unfinished line, and with one labelled `CMS`.

**Cause.** DER was tried only in a file with no PEM block, and all that lay outside the known blocks counted as a remark. `PKCS12_parse` also skips
lists, and a bundle with a password was skipped if the file had another certificate.

**Fix.** The reader first takes DER from wherever it lies. What remains is refused if it has binary data, a stray BEGIN or END line, or base64 that
begins like DER. Blocks with unknown labels are parsed or refused. PKCS #12 is read bag by bag. A list in the certificate's or the key's file applies
too, and a second private key is refused.

**Test.** All 15 forms in `test_a_revocation_list_applies_or_stops_the_start`, in `tests/tls/test_files.py`, failed before.

**Cost.** Some files that started a server are now refused.
