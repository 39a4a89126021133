# BY6. In Netty, a capture that cannot be restored is not refused in a handler that a message adds

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** A wrong answer after one crash, with no warning. The manual says of a map's key that "its capture is refused".

**How it shows.** The first message adds a handler, which the initializer builds again from the step's state. Its `handlerAdded` makes a batch a key of a kept map, and a listener captures it. After a kill, five batches of 300 were settled as 0 (2 of 2 runs).

**Control.** They are settled as 300 without the kill. If the handler is there from the opening, all five connections are refused (one run each).

**Release 0.5.0.** It settles 0 too (one run).

**Cause.** `State.noteCaptor()` and `requireOrigins()` do nothing once the pipeline has been built, although a restart repeats that `handlerAdded`.

**Fix.** The timers and listeners of every `handlerAdded` are noted, and each step that adds a handler checks them against the new objects in that handler's fields.

**Test.** `test_the_captures_of_a_handler_that_a_message_adds_are_checked_too` in `tests/java/test_netty_stored.py`, seen to fail without the fix. `added_handlers_capture_is_not_refused.py` now meets the refusal, and takes that for a pass.

**Cost.** Such a session is reset at the message that adds the handler, with the field's name in the log.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
