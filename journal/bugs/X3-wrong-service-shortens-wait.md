# X3. A restart for the wrong service shortened the wait for a rollback

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** The other service's hold time was 2 s. After a second start for it, rows fell due, and the rollback reset their sessions.

**Cause.** The fix of [F8](F8-due-row-misses-kept-session.md) kept one hold time for the store, which the first mistaken start replaced.

**Fix.** Each session that is left alone has its own in its note.

**Test.** `test_restarts_for_another_service_do_not_shorten_the_wait` in `tests/server/test_unjudged.py`.

**Cost.** None.
