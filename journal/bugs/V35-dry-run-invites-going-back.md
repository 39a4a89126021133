# V35. A dry run invited going back to a store that had long been abandoned

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** Five hold times after a deliberate restore, it still said only that the abandoned store "may be gone back to".

**Cause.** The note of a displaced store is kept for as long as the restored one has kept no session, and the remark did not say what going back costs.

**Fix.** It now says so. Clearing the note would make a late return lose its closed steps, which is worse.

**Test.** `test_a_dry_run_names_an_old_copy` in `tests/server/test_unjudged.py` checks the wording.

**Cost.** None.
