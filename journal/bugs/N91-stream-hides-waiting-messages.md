# N91. A Stream did not give the acknowledged messages of a session that had been reset

Status: partly fixed

**Found by** a reading of the manual against the code, by a model that had not written it.

**How it showed.** A program left two whole messages waiting with `pause_input(true)`, as the manual tells it to, and saved them, so they were
acknowledged. The peer then reset the connection. `message()` gave nothing more, and the manual said to delete the row. A program that consumes
every whole message before it saves is not affected.

**Cause.** That of [E1](E1-acknowledged-never-handled.md), whose fix covered only handlers and steps. `message()` gave nothing for any session that had
ended, although `input()` still had the bytes.

**Fix.** It goes on giving them after a reset by the peer or the operator, a time-out, an expired hold, a bad TLS record or the limit on input. It
gives none after an error that casts doubt on the row, or after `abort()`. That holds even if the session had ended before the `abort()`, since a loop
that aborts without consuming would otherwise never end.

**What is left.** If the session ends while no process has it, or the process dies before it has saved what it did with those messages, the next
process's Stream shows no input. The bytes are still in the row, and the manual says to keep it.

Showing the input whenever the version record vouches for the row was ruled out on paper, and not built. An ended record takes no new versions, so it would vouch
for the same row again after the database was restored, and a payment that had been forwarded would be forwarded twice. Spending the record when the input is
first shown would prevent that, but a crash before the save would still lose the messages, and 0.3.0 spends no record. The server layer escapes both
by a flag in its store and by the store's mark. A Stream would need the same from the application's transaction, which is a new interface.

The PostgreSQL example does not forward a request whose terminal has reset while it waited for the upstream. That terminal could never get the answer.

**Tests.** In `tests/python/test_waiting_messages.py`, the case of a reset by the peer failed before, and the case of an outage is expected to fail.
`test_a_waiting_message_is_given_although_a_later_record_is_bad` in `tests/tls/test_python.py` was written after the fix.

**Cost.** A loop can get a message from a session that has ended, as a handler can. What it sends in answer is dropped.
