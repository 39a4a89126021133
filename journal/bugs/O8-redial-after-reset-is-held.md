# O8. The return to a plain gateway hangs terminals that redial at once

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** After the documented stop and `holdfast reset`, the filter accepted the redials and held
them for a gateway that never came. None of 50 was served within 15 s, and the last after 60 s.

**Cause.** The service is marked as vacant only by the next sweep, up to a second after the RSTs.

**To try.** Have `reset` take a census, mark the service as vacant, and select again. Resetting held
connections whenever an ordinary listener appears would let another user end them.

**Test.** `test_a_terminal_that_redials_at_its_reset_reaches_the_plain_gateway` in
`tests/known/test_procedures.py`, which is expected to fail.
