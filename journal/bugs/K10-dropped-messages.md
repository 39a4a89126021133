# K10. Acknowledged messages were dropped after twelve deaths, a gap or a stale verdict

Status: partly fixed

**Found by** the project itself, as a stated limit.

**How it showed.** The manual said so, and only a log line about the reset told of it.

**Cause.** Messages that must not be handled had nowhere to go.

**Fix.** They become rows of the application's table under `holdfast/undelivered/CONNECTION/`, with no due time, and the log names
that prefix. This covers the message that ends the process and all that follows it, what follows a damaged message, the messages
and unframed input of a stale or damaged session, and a handler's input that neither `on_input` nor `on_close` got. A flag in the
session's section makes the verdict outlast a restart.
The other parts of K10 cannot be cured here. A row that the disk has damaged has no second copy, and is reported (S16). A batch
that was acknowledged between the copy and the removal of a running store is missing from the copy, which is then judged stale
(K3).

**Tests.** `tests/steps/test_endings.py`: `test_what_follows_a_damaged_message_is_kept_and_never_handled`. In
`tests/steps/test_steps.py`, the tests of a step that always kills and of an old copy now check the rows.
`test_a_row_survives_damage_to_its_bytes` in `tests/server/test_lost_bytes.py` is expected to fail.

**Cost.** These rows stay in memory and on disk until the application takes them. A program that lists all its rows sees them.
