# E14. The example switch reversed delivered approvals after a restore

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** 20 of 20 payments that were open in the copy, and approved since, were reversed.

**Cause.** The example never looked at `stale()`.

**Fix.** A stale open payment becomes a row `check ID`, and is reported. A stale reversal is still repeated, which does no harm.

**Tests.** `tests/steps/test_switch.py`: `test_an_old_copy_of_the_store_reverses_no_payment_that_was_approved_since`.

**Cost.** A person must settle those payments.
