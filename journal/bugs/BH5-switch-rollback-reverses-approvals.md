# BH5. After a rollback, the example switch reversed the payments that it had approved

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A day after a rollback, the example switch of 0.5.0 reversed every payment that its successor had approved. No release had this.

**Cause.** Each approval left a row with a due time, and the earlier switch reverses the payment of any due row.

**Fix.** Those rows have no due time. They hold the hour at which they were put, and one step in each hour removes the old ones.

**Test.** `test_the_rows_of_approved_payments_have_no_due_time` in `tests/steps/test_switch.py`. The script runs the earlier switch itself.

**Cost.** One listing of those rows in each hour.
