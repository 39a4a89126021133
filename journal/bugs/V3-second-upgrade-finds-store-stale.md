# V3. A second upgrade took the only live store for an old copy

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** An operator tried this release, went back to 0.3.0 on a copy from before the upgrade, and upgraded again. Sessions that had ended got no `on_close`, and every due row was stale.

**Cause.** Release 0.3.0 moves only the bare sequence number, and that copy had no base with which to reach the newer mark.

**Fix.** A store with no base is judged by the bare number, as 0.3.0 would judge it. That holds only until a stale copy has served under this release, since that lowers the number too.
A copy that has a base, and is restored under 0.3.0, still counts as stale once. That loses no message, and the other verdict could repeat one.

**Test.** `test_a_second_upgrade_after_going_back_to_a_copy_finds_the_store_current` in `tests/releases/test_from_0_3_0.py`. It fails on the source from before the fix.

**Cost.** None.
