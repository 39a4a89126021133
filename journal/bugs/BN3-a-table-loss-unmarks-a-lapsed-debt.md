# BN3. After a table loss, a reversal goes ahead unmarked when one hold time is over

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after two faults. Rule 3 of the server layer.

**How it showed.** A process stored and acknowledged a payment, and was killed before its step succeeded. The terminal reset, dialled another process and reversed. The table was lost while the reversal waited.
With a hold time of 20 s, the reversal ran 19.3 s after the loss without `may_overtake`, and the payment later ran without `overtaken`.

**Cause.** A rebuilt entry's presumed debt ended with the entry, a hold time after its session. So it was never described as lapsed, and the waiting connection got its turn with no doubt.

**Fix.** A presumed debt now lasts as a declared one does. Its entry and its version record stay until the store is back, so a second table loss presumes it again. [BK7](BK7-forgiven-debt-has-no-mark.md) covers the entries that cannot stay.

**Test.** `test_and_so_they_are_after_a_table_loss` in `tests/order/test_debts.py` failed without the fix. The finder's script is `table_loss_unmarks_a_lapsed_debt.py`.

**Cost.** If a store is away at a table loss and never returns, all of its sessions keep their entries, and connections from their addresses are marked, until the table is nearly full.
