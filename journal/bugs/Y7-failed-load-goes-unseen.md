# Y7. A submitted task that failed to load a session went unseen

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** After a restart, a task of `submit()` in `channelActive` threw. Ten sessions went on with empty fields, and overwrote their state.

**Cause.** The fix of [J8](J8-exception-commits.md) looked at the task just before the commit, and a pipeline that is built again commits nothing.

**Fix.** It looks at the end of the work, in either case. The session is then held for a rollback.

**Tests.** `tests/java/test_netty_races.py`: `test_a_session_is_held_if_a_submitted_task_fails_to_load_it`.

**Cost.** None.
