# V9. One damaged bit made step numbers start again

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A bit of the row `n` was flipped, and the next steps were numbered from 1.

**Cause.** The mark vouched for the store, and a missing row counted as no reservation.

**Fix.** After any damage the numbers jump, as after a restore.

**Test.** `test_step_numbers_do_not_repeat_after_damage` in `tests/server/test_lineage.py`.

**Cost.** They then have 16 digits.
