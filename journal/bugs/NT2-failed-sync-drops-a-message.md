# NT2. A `sync()` on a write to an ended connection made its message vanish

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Five acknowledged advices were neither booked nor kept as rows, and nothing was logged.

**Cause.** The exception undid the step, whose next attempt left the handler's call out. The channel then ignored that exception, as it does any write
to an ended connection, and committed an empty step.

**Fix.** Such an exception is ignored only if no call was left out for it. Otherwise it counts like any other that no handler takes, so the message is
kept as a row.

**Test.** `test_a_message_is_kept_if_its_handler_syncs_a_write_to_an_ended_connection` in `tests/java/test_netty_attempts.py`, seen to fail without
the fix.

**Cost.** A handler that lets this exception escape has its own session reset, even if the write was to another channel.
