# S13. A kill reset idle sessions for `max_memory`, by output that had been delivered

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** 140 terminals each fetched 100 kB under a budget of 8 MiB. After a kill, 57 were reset.

**Cause.** Trims are not logged, so a loaded session has output that its peer has acknowledged. The budget was enforced before any
resume had dropped that.

**Fix.** A session's output counts only while it has a socket.

**Tests.** `tests/server/test_limits_and_endings.py`:
`test_output_that_was_delivered_does_not_count_against_the_budget_after_a_kill`.

**Cost.** Output for a session that has no socket is bounded only by that session's own limit.
