# LG9. A redial from the same port waits a whole hold time after a kill

Status: fixed

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it showed.** A terminal that redials from the same port just before a crash can wait a whole hold time, with its whole address.
All 12 such redials waited up to 58 s when the kill fell in the sync of the old session's close.

**Cause.** A redial from the same port takes over the entry, which keeps the old session's debt under its owner's cookie. The daemon took that cookie for a store's id, and so never forgave the debt.

**Fix.** The entry also keeps the old session's store. The same code named stores by their ids alone, which was a wrong answer of its own: [DB1](DB1-another-service-forgives-a-debt.md).

**Test.** `test_a_redial_from_the_same_port_is_served_if_the_store_has_paid` in `tests/order/test_debts.py` failed without the fix.

**Cost.** An entry grows by 8 bytes.
