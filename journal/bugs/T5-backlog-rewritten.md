# T5. With steps, a TLS upstream that stopped reading made every batch rewrite the whole backlog

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** 1.8 MB that were forwarded cost 1.9 GB of writes.

**Cause.** That of [E16](E16-frozen-issuer-floods-disk.md). Inside TLS the list has each message's clear text too.

**Fix.** That of E16.

**Tests.** `tests/steps/test_endings.py`: `test_a_long_list_of_unacknowledged_messages_is_not_rewritten_and_stays_whole` counts
the bytes that one more send writes, and checks the list after a crash.

**Cost.** That of E16.
