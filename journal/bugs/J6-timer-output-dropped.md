# J6. A timer's writes were dropped whole if one receiver hung up meanwhile

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** Netty timers wrote to 1,000 terminals while others came and went. Every write reported success, and about a
fifth never arrived.

**Cause.** A step could not commit if it had sent to a connection whose closed step had been made since, because that step could
no longer list the message. A begun step is not delivered again, so all its effects were lost, in every language.

**Fix.** A successful `send()` makes the receiver's closed step wait until the sender is committed or rolled back.

**Wrong turns.** The finder proposed running the timer again. That would double any timer that it sets, and would leave C++ and
Python as they were.

**Tests.** `tests/steps/test_endings.py`: `test_a_receiver_that_leaves_does_not_undo_a_step_that_has_sent_to_it`.

**Cost.** A step that is held for long delays the closed steps of those that it has sent to.
