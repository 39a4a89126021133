# DB1. A reversal overtakes its payment if another service has a store with the same id

Status: fixed

**Found by** reading the daemon's code for [LG9](LG9-same-port-redial-waits.md).

**How it showed.** Two services each had a store with the same id, as programs that choose `1` do. A payment's step was out in one of them, and a reversal on another worker ran first.

**Cause.** `LapsedDebts` found a debt's owner by the store's id alone. It took the other service's owner for a successor that had not repeated the debt, and forgave it.

**Fix.** A store is named by its service too.

**Test.** `test_a_store_of_another_service_with_the_same_id_forgives_nothing` in `tests/order/test_debts.py` failed without the fix.

**Cost.** None.
