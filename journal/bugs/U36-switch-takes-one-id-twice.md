# U36. The example switch debited twice if two terminals used one ID

Status: fixed

**Found by** an independent test of the libraries, by a model that had not written them.

**How it showed.** The issuer got two debits and no reversal, and the first terminal no answer.

**Cause.** The second payment replaced the first one's row.

**Fix.** An ID is declined while it has an open payment or a reversal.

**Test.** `test_an_id_that_is_under_way_is_declined_to_another_terminal` in `tests/steps/test_switch.py`, which failed without the fix.

**Cost.** Two look-ups for each payment.
