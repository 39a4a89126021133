# LG9. A redial from the same port waits a whole hold time after a kill

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A terminal that redials from the same port just before a crash can wait a whole hold time, with its whole address.
All 12 such redials waited up to 58 s when the kill fell in the sync of the old session's close.

**Cause.** By reading, the debt moves to the forerunner under the dead owner's cookie. `LapsedDebts::add` takes that for a store's id, and so never forgives it.

**To try.** Keep the store's id in the forerunner.

**Test.** [`ledger/same_port_redial_waits_a_hold_time.py`](../../tests/finds/ledger/same_port_redial_waits_a_hold_time.py) shows it, and is expected to fail.
