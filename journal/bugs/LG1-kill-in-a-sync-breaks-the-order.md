# LG1. A kill during a sync lets a reversal overtake its payment

Status: fixed

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it showed.** If a worker is killed while it syncs a payment, and the terminal resets and dials another worker, the reversal runs first.
The issuer got the debit after its reversal for about 30 of 80 abandoned payments.

**Cause.** A debt was declared only after the sync, but a successor also finds what was written and never synced. In between, the filter saw an ended session that owed nothing.
Streams had the same gap between `snapshot()` and `confirm()`.

**Fix.** A debt that is new, or has grown older, is declared before its batch is written, and a Stream declares it in `snapshot()`. It is still withdrawn only after the sync.
[debts.md](../debts.md) has the whole rule.

**Test.** Both cases of `test_a_reversal_waits_for_a_payment_whose_worker_died_in_saving_it` in `tests/order/test_debts.py` failed without the fix.

**Cost.** A batch that stores new debts makes one more call to the filter. A Stream makes two more for each snapshot that has input.
