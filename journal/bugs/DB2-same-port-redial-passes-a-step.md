# DB2. A redial from the same port overtakes a payment that is read and not yet stored

Status: fixed

**Found by** reading the filter's code for [LG1](LG1-kill-in-a-sync-breaks-the-order.md).

**How it showed.** A payment's step was out while a slow sync kept the next batch from starting. The terminal reset and dialled again from the same port, and its reversal ran first.

**Cause.** The new connection takes over the entry, and kept the old session's place only if that had a debt. A debt is declared when its batch starts.

**Fix.** Uncommitted input of a session that its owner watches now keeps that place too, until the owner says otherwise.

**Test.** `test_a_redial_from_the_same_port_waits_for_a_step_that_is_not_yet_stored` in `tests/order/test_debts.py` failed without the fix.

**Cost.** If that owner has died, such a redial and its address wait until the store is back, or for the hold time.
