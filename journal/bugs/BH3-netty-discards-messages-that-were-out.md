# BH3. Netty's `close()` dropped acknowledged messages that were out as steps

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A channel was closed while some of its messages were out as steps, behind a pause or in a lost race. Up to seven of ten acknowledged advices were neither booked nor kept.

**Cause.** The engine lets such messages come again. The channel took them for input after the close, and committed them unread.

**Fix.** Every message for a closed channel, or for one with no pipeline, is kept as an undelivered row. That also removes the special case for resets.

**Test.** `test_messages_that_are_out_when_their_channel_closes_are_kept_as_rows` in `tests/java/test_netty_strains.py`.

**Cost.** More rows for a person to settle.
