# O9. More workers reset sessions, after a dry run that counted them all

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written the code.

**How it showed.** Going from 1 to 8 workers reset 36 of 100 sessions that had used a fifth of the budget.

**Cause.** The default `max_memory` is divided among the workers, but sessions stay in their store.

**Fix.** A store that is loaded with more than its share may hold twice what it has, up to the undivided budget. That allowance
only falls, until it is the share. An explicit `max_memory` is applied as it stands.

**Wrong turns.** A budget equal to what was loaded would reset a session at the next byte.

**Tests.** `tests/known/test_procedures.py`: `test_sessions_outlast_a_change_to_more_workers`.

**Cost.** Until the old sessions have gone, the workers together can hold more than a quarter of the memory.
