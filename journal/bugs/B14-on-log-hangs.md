# B14. An `on_log` that called `Steps` hung the server

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** Once a step had been rolled back eight times, an `on_log` that called `upstream()` never returned.

**Cause.** That line and a few others were logged under the queue's lock.

**Fix.** The steps' handler collects its lines, and logs them when it has let go of the lock.

**Tests.** `tests/steps/queue_test.cpp`: `TheLogMayCallSteps`.

**Cost.** None.
