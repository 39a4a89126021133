# S12. A left-over store never dials its upstream

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** Two workers became one while the back end was away. About 20 of 40 answered payments stayed in the second store, also after another restart.

**Cause.** `Retirement` closed the upstreams of a spare store that had no sessions, before the first attempt and for good. It did not count waiting records as a use.

**Fix.** Waiting records count as a use, as terminals and due rows do, and any use makes the store dial again. Closing also covers outbound sessions that have no slot,
which would otherwise keep the store from retiring.

**Test.** `test_a_spare_store_dials_its_upstream_until_its_records_are_gone` in `tests/server/test_upstreams.py`.

**Cost.** None.

**Since 0.5.0** [no store is left over](../shards.md), so these rules have gone, and `tests/server/test_shards.py` tests what replaced them.
