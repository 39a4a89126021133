# K10. Acknowledged messages were dropped after twelve deaths, a gap or a stale verdict

Status: partly fixed

**Found by** the project itself, as a stated limit.

**How it showed.** The manual said so, and only a log line about the reset told of it.

**Cause.** Messages that must not be handled had nowhere to go.

**Fix.** They become rows of the application's table under `holdfast/undelivered/CONNECTION/`, with no due time, and the log names
that prefix. This covers the message that ends the process and all that follows it, what follows a damaged message, the messages
and unframed input of a stale or damaged session, and a handler's input that neither `on_input` nor `on_close` got. A flag in the
session's section makes the verdict outlast a restart.

**A row that the disk damages** was only logged, once. Now the start that finds it also puts a row under `holdfast/undelivered/0/`, which stays until the application takes it.
Its key is gone with its value, so the report cannot name it.

**Why its bytes cannot be saved.** They were written once, and no code can bring back what the disk has overwritten. I looked at three kinds of redundancy.
- The checksum can locate one flipped bit. But it would then also "repair" one in every 2^32 / n other kinds of damage to n bits, and so give a wrong byte where we now report a loss.
- I built a second image in the same batch ([the experiment](../experiments/twin-rows)). In a store of 20 rows, one flipped bit then lost a row in 128 of 14,048 places, and not in all 7,088. But a disk loses whole
  sectors, and 27 of 28 sectors of 512 bytes still lost one, as did every block of 4 KiB. That was not worth twice the writing for every row and message.
- A copy in a later batch or another file leaves the row bare until then, and needs its own erasure, key and sync. That is a mirror, which RAID 1 under the store already is.

A batch that was acknowledged between the copy and the removal of a running store is missing from the copy, which is then judged stale ([K3](K3-records-lost-in-a-restore.md)).

**Tests.** `tests/steps/test_endings.py`: `test_what_follows_a_damaged_message_is_kept_and_never_handled`. In
`tests/steps/test_steps.py`, the tests of a step that always kills and of an old copy now check the rows.
In `tests/server/test_lost_bytes.py`, `test_the_application_is_told_of_a_row_that_damage_has_taken` failed without the report, and `test_a_row_survives_damage_to_its_bytes` is expected to fail.

**Cost.** These rows stay in memory and on disk until the application takes them. A program that lists all its rows sees them. Damage to one of the library's own rows, or a lost batch that had none, is reported needlessly.
