# NT4. An inner class of the initializer escaped the rule on fields

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** An anonymous handler kept pending requests in its `ChannelInitializer`. After a crash, terminals got the approvals of other cards.

**Cause.** A handler may refer to its neighbours in the pipeline, since their fields are checked. The initializer counted as a neighbour, but is never
checked.

**Fix.** It no longer counts as one.

**Test.** `test_a_handler_that_uses_its_initializers_fields_is_refused` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** Such a handler is now refused, by name.
