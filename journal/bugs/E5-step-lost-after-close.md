# E5. A step that was out when another closed its connection was dropped by a restart

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** An advice waited for the database while an idle time-out closed its connection. After a restart it never came
again.

**Cause.** The restart restored the connection's flag for discarding input, and applied it to every stored message.

**Fix.** A commit that closes a connection drops that connection's waiting messages at once, so they leave the store in the same
batch as the close. Any message that is stored after a close had therefore been given out, and the flag is no longer restored. A
close also notes that no ended step is owed, unless one has been made.

**Wrong turns.** The finder's cure was only to exempt stored messages. But the waiting ones stayed in the store until the step
ahead of them was committed, so that would have delivered messages after `abort()`.

**Tests.** `tests/steps/test_endings.py`: `test_a_step_that_is_out_outlasts_its_connections_end_and_one_that_waits_does_not`.

**Cost.** If 0.3.0 was stopped between a close and the commit of the step that was out, the messages that waited behind that step
are handled after the upgrade.
