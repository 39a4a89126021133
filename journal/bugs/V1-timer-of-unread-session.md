# V1. The timer of a session that was left unread called it silent

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A terminal connected while the backlog of records was full, and sent at once. The timer from its `on_open` fired.

**Cause.** Such a session is not read at all, and the timer waited only for input that had been read.

**Fix.** It also waits while the session is left unread.

**Test.** `test_the_timer_of_a_session_that_is_left_unread_waits` in `tests/server/test_limits_and_endings.py`. It fails on the source from before the fix.

**Cost.** A terminal that really is silent stays until the backlog has fallen.
