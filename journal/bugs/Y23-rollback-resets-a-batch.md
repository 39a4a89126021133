# Y23. A rollback to 0.3.0 reset every stream of a batch that had kept failing

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A bad release died 13 times with 20 ordinary requests in its batch. The sound program on 0.3.0's library then reset all 20.

**Cause.** The fix of [C6](C6-poison-never-blamed.md) kept its marks as large numbers in the record's count of crashes, and 0.3.0 resets a session from 12 on.

**Fix.** The marks are now small counts, and the one bit that the record's socket options leave free says that they are marks. The slot has no other room.

**Test.** `test_failed_saves_leave_no_count_at_which_release_0_3_0_would_reset` in `tests/python/test_blame.py` failed before.

**Cost.** None.
