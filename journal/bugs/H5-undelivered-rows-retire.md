# H5. A left-over store retired with input that was kept for a person

Status: fixed

**Found by** an independent test of the changes in this release, by a model that had not written them.

**How it showed.** After two workers became one, 14 of 20 kept payments could no longer be listed.

**Cause.** Retirement did not count the rows of [K10](K10-dropped-messages.md).

**Fix.** Such a store keeps its worker until they are taken, and each start logs that they wait. At first that worker took no new sessions, so a program that lists rows on a
terminal's request still could not reach them. It now listens for as long as it has such rows, so they are as easy to reach as before the change.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_a_left_over_store_keeps_its_worker_while_it_has_undelivered_input`. It fails on the source from before the fix. It replaces an expected failure that
asked one connection to list both stores' rows, which does not hold with two workers either, since each store has its own table.

**Cost.** A program that never takes those rows keeps one more worker.

**Since 0.5.0** [no store is left over](../shards.md), so these rules have gone, and `tests/server/test_shards.py` tests what replaced them.
