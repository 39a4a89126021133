# F8. Due rows passed over the sessions that a mistaken start had kept

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** During a start with `plain` or a wrong port, `on_due` ran and `find()` gave null. After the rollback the
sessions resumed without that output.

**Cause.** Rows fell due without regard to sessions that had not been judged.

**Fix.** While there is such a session, stored rows wait for the hold time, which the store remembers from its last protected opening. New rows do not wait.

`holdfast hold` or a reload can make the true hold time longer, and a plain server cannot ask. So after that wait, a session for which `find()`, or a step's
`send()` or `peer()`, has failed gets a flag in the same batch. A later start resets it, and gives its callbacks. The other sessions still resume.

**Options that lost.** Waiting for as long as the sessions are kept makes every time-out an hour or a day late after a deliberate change. Flagging every kept session when any row
falls due loses them all for one row.

**Tests.** `tests/server/test_blame.py`: `test_a_row_waits_for_sessions_that_a_mistaken_start_cannot_resume`. In `tests/server/test_unjudged.py`:
`test_rows_wait_for_the_hold_time_and_a_session_that_they_then_miss_is_reset` and `test_a_connection_that_a_step_could_not_reach_is_reset`. Each fails on the source from before its fix.

**Cost.** After a deliberate change to `plain`, stored rows are up to a hold time late. Such a start writes an entry for each session that it keeps.
