# EN13. A reversal overtakes a payment whose session ended a hold time ago

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** A reversal overtakes a payment whose step is still blocked more than a hold time after its session ended.
A reversal after 75 s found nothing, and the payment was then charged. After 20 s the order held.

**Cause.** By reading, an ended entry is removed at its deadline even if it has a debt, and new connections learn of earlier input only from the table.

**To try.** Keep the entry while its store is served and owes that input.

**Test.** [`engine/reversal_overtakes_stored_payment.py`](../../tests/finds/engine/reversal_overtakes_stored_payment.py) shows it, and is expected to fail.
