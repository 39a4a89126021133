# E1. Acknowledged messages never became steps if their connection was reset

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** A peer sent 1,000 advices, had an ACK for all, and reset the connection. 256 were handled, and the rest
vanished without a log line.

**Cause.** A link that may not offer its input goes on reading and acknowledging what the window has let in, so that an impatient
peer does not give up. Once the session had ended, the link offered nothing more. Also, `admitted()` stood both for having a
version record and for being fit to show, and a session that ended in an outage has no record.

**Fix.**
- A link is *current* if it has a record, or if it was judged and kept. A current link shows its input, and is saved when it
  changes, with its TLS state, though without a new version if it has no record.
- An ended link offers its remaining input, under the usual pause. Only the application's own abort or exception, or a verdict
  that the session crashes the process, stops that.
- The closed step waits until nothing more can be framed. It has what is left over in `bytes()`.

**Wrong turns.** I first meant to offer such input to steps alone, since `on_close` shows it to a handler. But it was the library
that made the input wait, and few handlers would parse it a second time in `on_close`, so they had the same loss.

**Tests.** `tests/steps/test_endings.py`: `test_each_acknowledged_message_is_one_step_although_its_peer_resets` counts 1,000
messages in order, in clear text and in TLS, with and without an outage, and with a kill half way through the ended session's
input. `tests/server/test_limits_and_endings.py` has the same for handlers.

**Cost.** A handler can get `on_input` or `on_message` for a session that has been reset. What it sends there is dropped.
