# V6. A dry run made an old copy look better than the real store

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** The old copy gave "3 of 3 could be resumed", and the real store "3 of 8".

**Cause.** A dry run never read the marks.

**Fix.** It judges the store as a start would, and logs that it is an old copy. It reads the marks first, so a running server cannot make its own store look old.
It still succeeds, since a restore may be meant.

**Test.** `test_a_dry_run_names_an_old_copy` in `tests/server/test_unjudged.py`.

**Cost.** None.
