# SR1. An upstream's greeting passed for its acceptance of our certificate

Status: fixed

**Found by** a check of the code's assumptions against the RFCs and OpenSSL's manual, by a model that had not written the code.

**How it showed.** The upstream sent a line behind its Finished, and refused our certificate 2 s later. The closed step listed none of 20 payments.

**Cause.** Any data ended the doubt, although RFC 8446, section 4.4.4, lets a server send some before it has read the client's certificate.

**Fix.** See [TL5](TL5-late-refusal-lists-nothing.md).

**Test.** `test_a_greeting_is_no_proof_that_our_certificate_was_taken` in `tests/tls/test_endings.py` failed before.

**Cost.** That of TL5.
