# E18. Step numbers repeated after a restore, and two small calls were wrong

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** After a restore, 1,988 of 3,000 committed steps repeated a `number()`. Python's `begin()` wrapped an id past 64
bits. Four calls of `wake()` woke one of four waiting threads.

**Cause.** The reserved numbers came from the restored store alone. `begin()` lacked the range check, and the wakes shared one
flag.

**Fix.** The numbers are raised with the store's lineage (O2). `begin()` checks its id. Wakes are counted, up to one more than the
threads that wait, so that a caller who wakes for every task leaves no pile of empty returns.

**Tests.** `tests/steps/plain.py` for the two calls, and `test_step_numbers_do_not_repeat_after_a_restore` in `tests/server/test_lineage.py`.

**Cost.** None.
