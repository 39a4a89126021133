# H7. A gateway and its standby hand an empty store to each other for ever

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** Both had one worker, and a second store was left over. Each retired it 14 times in 35 s, and dialled its upstream each time.

**Cause.** With the fix of [O6](O6-standby-takes-retired-store.md), each side restarted its worker because the other had held the store.

**Fix.** Only the directory's holder looks after retired stores. A standby starts all of its own again when it gets the directory.

**Test.** `test_a_gateway_and_its_standby_let_an_empty_store_rest` in `tests/server/test_supervision.py`.

**Cost.** None.

**Since 0.5.0** [no store is left over](../shards.md), so these rules have gone, and `tests/server/test_shards.py` tests what replaced them.
