# N91. A Stream did not give the acknowledged messages of a session that had been reset

Status: fixed

**Found by** a reading of the manual against the code, by a model that had not written it.

**How it showed.** A program left two whole messages waiting with `pause_input(true)`, as the manual tells it to, and saved them, so they were
acknowledged. The peer then reset the connection. `message()` gave nothing more, and the manual said to delete the row. A program that consumes
every whole message before it saves is not affected.

**Cause.** That of [E1](E1-acknowledged-never-handled.md), whose fix covered only handlers and steps. `message()` gave nothing for any session that had
ended, although `input()` still had the bytes.

**Fix.** It goes on giving them after a reset by the peer or the operator, a time-out, an expired hold, a bad TLS record or the limit on input. It
gives none after an error that casts doubt on the row, or after `abort()`. That holds even if the session had ended before the `abort()`, since a loop
that aborts without consuming would otherwise never end.

That first fix left out a session that ends while no process has it. Its Stream now gives the messages too, for as long as the ended version
record vouches for the row. Where nothing can vouch for it, `undelivered()` has the bytes. [The design](../ended-streams.md) has the rule, and what it leaves
to a person.

The PostgreSQL example does not forward a request whose terminal has reset while it waited for the upstream. That terminal could never get the answer.

**Tests.** In `tests/python/test_waiting_messages.py`, the cases of a reset by the peer and of an outage each failed before its fix.
`test_a_waiting_message_is_given_although_a_later_record_is_bad` in `tests/tls/test_python.py` was written after the fix.

**Cost.** A loop can get a message from a session that has ended, as a handler can. What it sends in answer is dropped.
