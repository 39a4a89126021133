# LG1. A kill during a sync lets a reversal overtake its payment

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** If a worker is killed while it syncs a payment, and the terminal resets and dials another worker, the reversal runs first.
The issuer got the debit after its reversal for about 30 of 80 abandoned payments.

**Cause.** A debt is declared only after the sync, but the successor finds the written message. In between, the filter sees an ended session that owes nothing.

**To try.** Declare debts before the batch is written, and withdraw them after the sync. A prototype kept the order for all 80.

**Test.** [`ledger/kill_in_sync_lets_reversal_overtake.py`](../../tests/finds/ledger/kill_in_sync_lets_reversal_overtake.py) shows it, and is expected to fail.
