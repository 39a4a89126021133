# F9. A session that was reset for crashing got `on_close` without `on_resume`

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A handler that looks in `on_close` for what it built in `on_resume` found nothing.

**Cause.** `on_resume` was skipped, in case it was the callback that crashed.

**Fix.** It is called. If it crashes once more, the session gets neither callback.

**Tests.** `tests/server/test_blame.py`: `test_a_session_that_is_reset_for_crashing_gets_on_resume_before_on_close`.

**Cost.** A session that crashes `on_resume` costs a fourth crash.
