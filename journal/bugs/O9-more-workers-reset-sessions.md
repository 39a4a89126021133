# O9. A change to more workers resets sessions, after a dry run that counted them all

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** Going from 1 to 8 workers on 2 GiB reset 36 of 100 sessions, which had used a fifth of the
budget.

**Cause.** The default `max_memory` is divided by the new number of workers, but existing sessions stay in
their store.

**To try.** Never let a store's budget fall below what it has loaded, and apply the budget in a dry run.

**Test.** `test_sessions_outlast_a_change_to_more_workers` in `tests/known/test_procedures.py`, which is
expected to fail.
