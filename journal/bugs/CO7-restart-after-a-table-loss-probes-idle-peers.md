# CO7. The first restart after a table loss resets idle terminals behind a NAT

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** The first restart after a table loss probes every idle terminal, and a NAT that has forgotten them resets them.
All 500 were reset, against none without the earlier loss.

**Cause.** `wake_peer` spares a session at rest only if it has not been resumed.

**To try.** Keep `at_rest` until a segment passes in either direction.

**What is unsound.** Keeping it through a splice is wrong unless our own ACKs clear it too.

**Test.** [`core/crash_resets_idle_terminals_behind_nat.py`](../../tests/finds/core/crash_resets_idle_terminals_behind_nat.py) shows it, and is expected to fail.
