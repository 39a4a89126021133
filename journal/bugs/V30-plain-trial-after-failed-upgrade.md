# V30. After a failed upgrade, a trial with `plain` made the only live store an old copy

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** This release was tried, and 0.3.0 went on from a copy. After a trial with `plain`, more of 0.3.0 and the upgrade, an acknowledged message got no step.

**Cause.** A plain opening notes what the store had reached, and 0.3.0 keeps that note while it moves its own mark on. The fix of X2 guessed from the other marks whether that had happened, and guessed wrongly both ways.

**Fix.** Each batch's header says whether the last server was a plain one. Release 0.3.0 writes that field anew, and so clears the bit. A store with no base is judged by its note only while the bit is set.

**Options that lost.** Comparing the last batch's opening with the note's fails, since the erasure after a stop is another opening. Noting where the plain openings ended takes a row in every batch.

**Test.** `test_a_trial_with_plain_after_a_failed_upgrade_leaves_the_store_current` in `tests/releases/test_from_0_3_0.py`, which failed without the fix.

**Cost.** One bit of the header's flags, which earlier releases ignore.
