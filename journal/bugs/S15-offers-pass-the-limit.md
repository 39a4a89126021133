# S15. Connections from an outage passed the limit on sessions

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** A gateway with 1,024 files and 900 sessions took 99 more, not 60. The next restart reset 39 that it had served.

**Cause.** Only sessions from the listener were checked, and not those that the daemon offered.

**Fix.** Both go through `Loop::open()`, which has the check.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_connections_from_an_outage_do_not_pass_the_limit_on_sessions`.

**Cost.** None.
