# KB18. A sound callback that blocks for 1.5 s kills its worker

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A sound callback that blocks for 1.5 s, such as `on_records` on a slow back end, gets its worker killed.
The second time sets the event aside. Raising `hang_limit` avoids it.

**Cause.** Every callback runs on the watched loop, under one short limit.

**To try.** Lengthen the default, or give `on_records` its own thread.

**Test.** None is expected to fail. `tests/server/test_watchdog.py` asserts the present behaviour.
