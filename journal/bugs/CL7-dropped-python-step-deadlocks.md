# CL7. A dropped Python step deadlocks a server that frames by a function

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** In Python, a step that is dropped without a commit can deadlock a server whose framing is a function.
All 200 terminals stopped after 11,000 to 102,000 answers, and the process lived on.

**Cause.** Python's collector ran inside the framing function, under the steps' lock, and `Step.__del__` took that lock again to roll back.

**Fix.** A roll-back that comes from the loop's own thread goes on a list, which the loop works off when it has read its input.

**Test.** `test_a_step_that_is_dropped_inside_the_function_comes_again` in `tests/python/test_framing_functions.py`.

**Cost.** None.
