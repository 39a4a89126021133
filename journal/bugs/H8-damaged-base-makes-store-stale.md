# H8. One damaged bit makes the real store stale

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** With one bit of the row `l` flipped, ten sessions that had ended in the outage got no `on_close`.

**Cause.** A missing row counted as a base of zero.

**Fix.** A damaged store with no such row is judged by its bare sequence number, which [H2](H2-restores-go-undetected.md) marks again.

**Test.** `test_a_damaged_base_does_not_make_the_store_stale` in `tests/server/test_lineage.py`.

**Cost.** A fork with more batches that has also lost this row passes for current, as every such fork did in 0.3.0.
