# X1. A restart after going back lost the inherited steps

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** After a mistaken start on an old copy, the real store was started, and restarted while its steps were out. Five payments got no step.

**Cause.** The second fix of [H3](H3-old-copy-costs-ended-sessions.md) takes the version out of a claimed record. That version was what showed that the table's `stale_store` was meant for another copy.

**Fix.** A record that has been claimed shows it too.

**Test.** `test_the_real_store_may_be_restarted_after_going_back` in `tests/server/test_lineage.py`.

**Cost.** None.
