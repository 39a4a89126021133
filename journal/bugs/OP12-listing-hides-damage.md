# OP12. `holdfast store rows` does not mention damage

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** `holdfast store rows`, `sessions` and `undelivered` list part of a damaged store as if it were all.
It listed 281 of 300 rows, and exited with 0.

**Cause.** By reading, those subcommands never ask `is_damaged()`.

**To try.** Check for damage once, for every subcommand.

**Test.** [`tools/listing_hides_damage.py`](../../tests/finds/tools/listing_hides_damage.py) shows it, and is expected to fail.
