# B6. A Python signal handler that raised during `next()` leaked the step

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** Its connection hung, acknowledged and unanswered, in 9 of 10 trials.

**Cause.** The handler runs as soon as the library returns, when no Python object owns the step yet.

**Fix.** `next()` rolls back a step that no `Step` has taken over, and the taking over is one statement.

**Tests.** `tests/steps/plain.py`.

**Cost.** None.
