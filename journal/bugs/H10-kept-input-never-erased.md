# H10. Half a request of a stale session stayed in the store for ever

Status: fixed

**Found by** an independent test of the changes in this release, by a model that had not written them.

**How it showed.** After a restore, the reference gateway's store had it as an undelivered row, which outlasted clean stops.

**Cause.** The fix of [K10](K10-dropped-messages.md) kept all of a stale session's input, since nothing said whether it was
waiting or incomplete.

**Fix.** A flag that is saved with the session says that its input has not been offered, and only such input is kept.

**Tests.** `tests/server/test_limits_and_endings.py`:
`test_a_stale_sessions_waiting_input_is_kept_and_a_part_of_a_message_is_not`.

**Cost.** Input that really was waiting is still kept until the program takes it, and the reference gateway has no command for
that. A backup from 0.3.0 lacks the flag, so only its input that waited for room is kept.
