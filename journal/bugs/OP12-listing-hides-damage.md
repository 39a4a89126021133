# OP12. `holdfast store rows` did not mention damage

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it showed.** `rows` listed 281 of a damaged store's 300 rows, and exited with 0. So did `sessions` and `undelivered`.

**Cause.** Only `verify` asked whether the store was damaged.

**Fix.** Every subcommand still lists what there is, and then names a damaged store and exits with 1.

**Tests.** `test_it_verifies_each_copy_with_the_key` in `tests/journal/test_store_command.py`.

**Cost.** None.
