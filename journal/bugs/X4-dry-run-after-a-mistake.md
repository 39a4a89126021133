# X4. After a mistaken start, a dry run warned of the real store

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** It called the real store an old copy, and said nothing of the backup.

**Cause.** The fix of [V6](V6-dry-run-passes-old-copy.md) did not read the notes of displaced copies.

**Fix.** It now says which copy was displaced, and which was old when it was started.

**Test.** `test_a_dry_run_names_an_old_copy` in `tests/server/test_unjudged.py`.

**Cost.** None.
