# X22. A store that was away for a hold time lost its sessions' `on_close`

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** One worker's store was missing while the gateway ran and was restarted. When it was put back, none of its sessions got `on_close`.

**Cause.** Since the fix of [V8](V8-lost-records-unreported.md), the store that is made in its place has the same id. At its restart it resumed its own sessions, took them for ones that both might have, and after a hold time closed the way back.

**Fix.** A session that is newer than all that the stale copies had at their start does not count.

**Test.** `test_a_store_that_was_mislaid_for_long_closes_its_sessions` in `tests/server/test_missing_stores.py`, which failed without the fix.

**Cost.** The mislaid store's waiting records are still reported as lost, and are then delivered when it is back.
