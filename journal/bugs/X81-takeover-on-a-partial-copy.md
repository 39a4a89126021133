# X81. A takeover on a copy that lacked a store stayed

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them. It was never in a release.

**How it showed.** `--take-over` on a copy with one of two stores kept that one, and won the other with an empty store at the real gateway's next restart. Of 20 terminals, 14 were reset.

**Cause.** The first fix of [V83](V83-copy-stays-beside-the-gateway.md) ignored the refusal of an empty store, also in a takeover.

**Fix.** Any refusal ends a takeover again.

**Test.** `test_a_takeover_on_a_copy_that_lacks_a_store_does_not_stay` in `tests/server/test_unfit_successors.py` failed without the fix.

**Cost.** None.
