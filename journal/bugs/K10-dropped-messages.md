# K10. Acknowledged messages were dropped after twelve deaths, a gap or a stale verdict

Status: fixed

**Found by** the project itself, as a stated limit.

**How it showed.** The manual said so, and only a log line about the reset told of it.

**Cause.** Messages that must not be handled had nowhere to go.

**Fix.** They become rows of the application's table under `holdfast/undelivered/CONNECTION/`, with no due time, and the log names
that prefix. This covers the message that ends the process and all that follows it, what follows a damaged message, the messages
and unframed input of a stale or damaged session, and a handler's input that neither `on_input` nor `on_close` got. A flag in the
session's section makes the verdict outlast a restart.

**A row that the disk damages** was lost, and only logged. It now comes back from [the mirror](../store-mirror.md). If both copies have lost it, the start puts a row under
`holdfast/undelivered/0/`, which stays until the application takes it. Its key is gone with its value, so the report cannot name it.

Two cheaper kinds of redundancy failed.
- The checksum can locate one flipped bit. But it would then also "repair" one in every 2^32 / n other kinds of damage to n bits, and so give a wrong byte where we now report a loss.
- I built a second image in the same batch ([the experiment](../experiments/twin-rows)). In a store of 20 rows, one flipped bit then lost a row in 128 of 14,048 places, and not in all 7,088. But a disk loses whole
  sectors, and 27 of 28 sectors of 512 bytes still lost one, as did every block of 4 KiB. That was not worth twice the writing for every row and message.

**Tests.** `tests/steps/test_endings.py`: `test_what_follows_a_damaged_message_is_kept_and_never_handled`. In
`tests/steps/test_steps.py`, the tests of a step that always kills and of an old copy now check the rows.
In `tests/server/test_lost_bytes.py`, `test_the_application_is_told_of_a_row_that_damage_has_taken` failed without the report.
`test_by_default_damage_to_one_copy_after_the_other_loses_nothing` is in `tests/server/test_mirror.py`.

**Cost.** These rows stay in memory and on disk until the application takes them. A program that lists all its rows sees them. Damage to one of the library's own rows, or a lost batch that had none, is reported needlessly.
