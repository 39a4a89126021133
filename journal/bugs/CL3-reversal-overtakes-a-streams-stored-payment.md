# CL3. A reversal overtakes a payment that is stored in a Stream's row

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** A reversal overtakes a Stream's stored payment after `roll_back()`, or if the program looks at the input as it starts.
The books had heartbeat, reversal and payment, in that order. The manual tells C and Python programs to take that look.

**Cause.** Without a framing, input that the program has looked at and left counts as incomplete. `Unconsumed` took two other looks for that: one whose input had been consumed and then rolled back, and
the one by which C and Python programs judge a row. It also remembered only the last message that a framing had found.

**Fix.** Input that was ever consumed, or found to be a message, stays owed until its consumption is confirmed. A look with `input()` does not count before the first `pump()` after a resume.

**Test.** `test_a_reversal_waits_for_a_stream_that_rolls_back` and `test_it_waits_for_a_row_that_a_successor_has_looked_at_in_judging` in `tests/order/test_debts.py` failed without the fix.

**Cost.** None.
