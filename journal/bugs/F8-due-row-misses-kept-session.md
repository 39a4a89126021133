# F8. Due rows passed over the sessions that a mistaken start had kept

Status: partly fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** During a start with `plain` or a wrong port, `on_due` ran and `find()` gave null. After the rollback the
sessions resumed without that output.

**Cause.** Rows fell due without regard to sessions that had not been judged.

**Fix.** While there is such a session, stored rows wait for up to a minute, which is the default hold time. New rows do not wait.

**Tests.** `tests/server/test_blame.py`: `test_a_row_waits_for_sessions_that_a_mistaken_start_cannot_resume`.

**Cost.** After a deliberate change to `plain`, stored rows are up to a minute late. A plain server cannot ask the daemon for its
hold time, so a mistaken start that outlasts a minute, under a longer hold time, still passes them over.
