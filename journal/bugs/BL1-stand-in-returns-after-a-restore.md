# BL1. A stand-in directory was admitted again after a backup had been accepted in its place

Status: fixed

**Found by** an independent test of the store's admission, by a model that had not written it.

**How it showed.** An empty directory stood in for a lost store, and then a backup of that store was accepted. When the backup's disk was later not mounted, the
stand-in served, and 40 answered payments stayed hidden.

**Cause.** The first fix of [BI3](BI3-abandoned-store-comes-back.md) knew a returning store by its verdict, and a backup's verdict is that it is old.

**Fix.** The start asks the store's mark, whatever the verdict is.

**Tests.** The case `backup` of `test_a_store_that_was_given_up_for_an_empty_directory_needs_an_acceptance_to_return` in `tests/server/test_doubtful_starts.py`.

**Cost.** None.
