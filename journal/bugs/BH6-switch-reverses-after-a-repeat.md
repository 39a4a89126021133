# BH6. The example switch reversed a payment whose terminal had its approval

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A terminal's repeat crossed its approval, and its connection ended before the second answer. It had the approval, and the payment was reversed.

**Cause.** The closed step listed the second copy, and nothing recorded that there had been a first.

**Fix.** The row counts the approvals that were sent on that connection, and the payment is reversed only if all of them are listed.

**Test.** `test_the_loss_of_a_second_approval_does_not_reverse_the_first` in `tests/steps/test_switch.py`.

**Cost.** None.
