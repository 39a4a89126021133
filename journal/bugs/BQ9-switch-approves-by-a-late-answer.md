# BQ9. The example switch debited a declined payment again, and approved it by a late answer

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** A payment timed out and was reversed. Its terminal asked again, and was told `approved` on the first debit's late answer, while no debit stood.

**Cause.** Once the issuer had confirmed the reversal, no row was left, so the ID was new again.

**Fix.** A time-out leaves the same row as a terminal's reversal does, and the repeat is declined.

**Test.** `test_a_payment_that_has_timed_out_is_not_debited_again` in `tests/steps/test_switch.py`, seen to fail without the fix.

**Cost.** A terminal must try again under a new ID.
