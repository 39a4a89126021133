# X2. A trial with `plain` made a 0.3.0 store stale at its upgrade

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** The store was tried with this release and `plain`, went back to 0.3.0, and was upgraded. It was called an old copy.

**Cause.** The fix of [V3](V3-second-upgrade-finds-store-stale.md) compared where the plain opening had begun with a mark that 0.3.0 had since moved on.

**Fix.** That comparison is made only if this release has set a mark for the store.

[V30](V30-plain-trial-after-failed-upgrade.md) has since replaced that condition.

**Test.** `test_a_trial_with_plain_leaves_nothing_that_misleads_a_later_start` in `tests/releases/test_from_0_3_0.py`.

**Cost.** None.
