# Y20. A closed step did not list what was sent during the silence after a TLS failure

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A CBC terminal's record was damaged. A step then sent it a credit and committed. The terminal got only a RST, and its closed step listed nothing.

**Cause.** Since [K20](K20-tls-timing-and-split-alert.md) such a session stays open and encrypts nothing. The message was noted as ending where the output already ended, so it
passed for acknowledged.

**Fix.** Output that was not encrypted has no offset, so it is listed.

**Test.** `test_a_closed_step_lists_what_was_sent_during_that_delay` in `tests/tls/test_python.py` failed before.

**Cost.** None.
