# CL15. A handler's session that closed in order ends as `no_record`

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** A handler paused a session for longer than the hold time after both FINs. None of its 50 messages reached `on_message`.

**Fix.** It has the cause and the fix of [CL1](CL1-finished-stream-drops-messages.md).

**Test.** `test_a_handler_gets_its_paused_messages_after_the_hold_time` in `tests/python/test_waiting_messages.py`.
