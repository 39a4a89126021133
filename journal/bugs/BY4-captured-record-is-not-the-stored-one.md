# BY4. In Netty, a listener that has captured a kept record has another one after a restart

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** A wrong answer after one crash, with no warning. The manual says that a timer or listener from `channelActive` may capture a kept object, "and is given the stored object after a restart".

**How it shows.** `channelActive` keeps a record with a shift's number, which it counts in a row, and a listener of `closeFuture()` closes that shift at the upstream. After a kill, the handlers still answered with shifts 1 to 5, but the upstream was told five times to close shift 6 (2 of 2 runs).

**Control.** Without the kill it was told 1 to 5 (one run).

**Release 0.5.0.** It does the same (one run).

**Cause.** `Origins` gives no place to an object for which `Fields.isConstant()` holds, and `lacking()` leaves those out, so the capture is neither redirected nor refused. But an object that cannot change may still be made differently by the replay, as from a counter, a clock or a random ID. A captured text or number would fare the same.

**Fix.** If a timer or listener has a field's value in one of its own variables, the opening notes that value under the field's name (`Closures`). When a replay has given the field another value, the variable gets the noted one.
Only such variables are changed. A constant may be shared, so replacing it inside other objects could rewrite the program's settings, as in [BU2](BU2-restart-rewrites-a-services-table.md).

**Limits.** Numbers, flags, enums and literal texts cannot be traced to a field, and the manual now says so. A session that 0.5.0 opened has no such note, and keeps the replay's record.

**Test.** `test_a_listeners_variables_are_those_of_the_opening_whatever_a_replay_computes` in `tests/java/test_netty_stored.py`, seen to fail without the fix, and `captured_record_is_not_the_stored_one.py`.

**Cost.** One more name in the store for each such field. A captured text or other value of the JDK stays stored while the session has that field.

**Since then.** The code that this account describes has gone, and so have its scripts. That brought the bug back, with only the manual to warn of it. Such a capture is now [refused by name](../netty-values.md#captured-values), which the last two tests of `tests/java/test_netty_values.py` check.
