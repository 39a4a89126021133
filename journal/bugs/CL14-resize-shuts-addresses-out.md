# CL14. A resize leaves some addresses shut out

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** A Stream that is confirmed during a long resize of the table can leave its address shut out.
After a move of 0.7 s, 4 to 7 of 200 addresses got no answer on a new connection in 25 s.

**Cause.** `OwedInput::declare` forgot the debt and then found the filter busy. Only debts that were still owed were repeated. A new debt could be missed in the same way, and its commit could then get through ahead of it.

**Fix.** Whatever the filter has not taken is kept, and the owner is woken to send it again. No commit is sent until it has been taken.

**What failed.** Keeping the withdrawal without waking the owner did not help.

**Test.** The Stream's case of `test_a_debt_that_is_paid_while_the_table_moves_is_withdrawn` in `tests/order/test_debts.py` failed without the fix.

**Cost.** Each commit reads one more flag.
