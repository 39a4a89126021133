# TL3. A revoked authority that was not in the file left those below it trusted

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** The file had a root, an issuing authority, and the root's list, which named the authority between them. Terminals of the issuing
one were served.

**Cause.** A list names a serial number, and only the missing certificate links that number to the issuing authority.

**Fix.** Such a file is refused, with the names that are missing. A list raises no doubt if it is empty, if its author is the missing issuer or
descends from it, or if the author's path length allows no two levels below it.

**Rejected.** Checking the certificates that the peer presents would stop only an honest peer. A thief would leave the revoked one out.

**Test.** `test_a_list_that_may_name_a_missing_issuer_stops_the_start` in `tests/tls/test_trust.py` failed before. The next test has files that must
still load.

**Cost.** A file is also refused if it has one root with its list and another hierarchy's issuing authority alone, because it looks just the same.
That authority's issuers have to be added, and are then trusted too.
