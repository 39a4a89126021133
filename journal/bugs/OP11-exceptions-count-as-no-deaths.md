# OP11. A program that keeps dying of an exception has no deaths

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** A program that keeps exiting through an uncaught exception counts no deaths, and `verify` calls it well.
The manual's Python program died 12 times in 30 s, and `status` counted none.

**Cause.** By reading, the program releases its store as it unwinds, which the daemon records as an orderly leave.

**To try.** Count a store's starts, or let the library say that nobody had asked it to stop.

**Test.** [`tools/crash_loop_by_exception_looks_well.py`](../../tests/finds/tools/crash_loop_by_exception_looks_well.py) shows it, and is expected to fail.
