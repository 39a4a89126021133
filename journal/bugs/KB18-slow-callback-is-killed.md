# KB18. A sound callback that blocks for 1.5 s kills its worker

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A sound callback that blocks for 1.5 s, such as `on_records` on a slow back end, gets its worker killed.
The second time sets the event aside. Raising `hang_limit` avoids it.

**Cause.** Every callback runs on the watched loop, under one short limit.

**Why it stays.** Until it returns, a callback that is slow cannot be told from one that hangs, and a loop that hangs must be served again within 3 s. Each of these was weighed, and none was built.

- A longer default, for all callbacks or for `on_records` alone, misses those 3 s for every real hang.
- A limit that doubles at each try lets a slow reader finish in the end. But a back end that is down, behind a connect of 10 s, would then stop every terminal for that long, again and again. Today its records are set aside and the terminals are served.
- On a thread of its own, `on_records` would overlap the other callbacks. Programs rely on it not doing so, and it may use the table.

A reader that must wait can hand its records to a thread, return zero, and release them in a later call.

**Test.** `test_a_slow_back_end_gets_no_worker_killed` in `tests/known/test_handlers.py` is expected to fail.
