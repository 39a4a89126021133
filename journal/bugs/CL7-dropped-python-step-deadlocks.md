# CL7. A dropped Python step deadlocks a server that frames by a function

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** In Python, a step that is dropped without a commit can deadlock a server whose framing is a function.
All 200 terminals stopped after 11,000 to 102,000 answers, and the process lived on.

**Cause.** Python's collector ran inside the framing function, under the steps' lock, and `Step.__del__` took that lock again to roll back.

**To try.** Put a roll-back on a list when it comes from the loop's own thread.

**Test.** [`clients/python_dropped_step_deadlocks.py`](../../tests/finds/clients/python_dropped_step_deadlocks.py) shows it, and is expected to fail.
