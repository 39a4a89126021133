# U8. An abort of a paused channel brought no closed step

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** `abort()` on a step reset a terminal whose channel had `autoRead` off and a message waiting. `channelInactive` never came.

**Cause.** The channel kept that message's step out, and knew only of its own closes and resets.

**Fix.** A step now lists the connections that it has closed or aborted, and the channel discards their waiting messages after the commit.

**Wrong turns.** Rolling the message back was not enough, since a step that has been out comes again even after an abort.

**Tests.** `tests/java/test_netty_races.py`: `test_an_abort_ends_a_paused_channel_whose_message_waits`.

**Cost.** Each step keeps that list.
