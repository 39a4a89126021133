# CL13. A reset of a waiting Stream makes a `select()` loop spin

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** A reset of a Stream that waits for its turn makes a `select()` loop spin.
An idle loop made over 33,000 turns a second in place of 40.

**Cause.** The descriptor became ready at the error, but a Stream did not ask for that error until it had its turn to read.

**Fix.** It asks during the wait, and ends at once. Its input had not been acknowledged.

**Test.** `test_a_stream_that_waits_for_its_turn_notices_a_reset` in `tests/order/test_debts.py` failed without the fix.

**Cost.** A Stream that waits makes two more system calls in each `pump()`.
