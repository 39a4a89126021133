# H5. A left-over store retired with input that was kept for a person

Status: partly fixed

**Found by** an independent test of the changes in this release, by a model that had not written them.

**How it showed.** After two workers became one, 14 of 20 kept payments could no longer be listed.

**Cause.** Retirement did not count the rows of [K10](K10-dropped-messages.md).

**Fix.** Such a store keeps its worker until they are taken, and each start logs that they wait. Its handler can list them in
`on_start`. It takes no new sessions, so a program that lists rows only on a terminal's request still cannot reach them, and there is
no operator's command for it. The finder's script lists them that way, and still fails.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_a_left_over_store_keeps_its_worker_while_it_has_undelivered_input`.

**Cost.** A program that never takes those rows keeps one more process.
