# EN13. A reversal overtakes a payment whose session ended a hold time ago

Status: fixed

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it showed.** A reversal overtakes a payment whose step is still blocked more than a hold time after its session ended.
A reversal after 75 s found nothing, and the payment was then charged. After 20 s the order held.

**Cause.** The filter removed an ended entry at its deadline whatever it owed, and new connections learn of earlier input only from the table.

**Fix.** The entry, and with it the version record, now stays while it has a debt. [debts.md](../debts.md) says how such a debt ends.

**Test.** All three cases of `test_it_waits_for_a_step_whose_session_ended_long_ago` in `tests/order/test_debts.py` failed without the fix.

**Cost.** A step or an ended Stream that never gets done now holds its address back for as long as that lasts, and not just for the hold time.
