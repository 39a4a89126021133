# BY8. In Netty, a listener gets the wrong stored object if `channelActive` takes the next of several

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** A wrong answer after one crash, with no warning. The manual says that a timer or listener from `channelActive` may capture a kept object, "and is given the stored object after a restart". It also says that a kept field makes a capture safe.

**How it shows.** A constructor puts three batches into a kept map under numbers. `channelActive` counts a kept number up, points a kept field at that batch, and captures it. After a kill, five batches of 300 were settled as 0 (2 of 2 runs).

**Control.** They are settled as 300 without the kill (one run).

**Release 0.5.0.** It does the same (one run).

**Cause.** The replay runs on the loaded fields, so it takes the second stored batch. The field is set back to the first, but only new objects are redirected. The fix of [BU1](BU1-kept-field-is-refused-as-a-capture.md) takes whatever a kept field holds for sure, which lifts the refusal that this program would have met.

**Fix.** It is that of [BY4](BY4-captured-record-is-not-the-stored-one.md), which does not ask whether the replay's object is new.

**Limits.** It reaches a timer's or listener's own variables. The wrong one of several stored objects is still not replaced inside a wrapper, or if the listener has captured both.

**Test.** `test_a_listeners_variables_are_those_of_the_opening_whatever_a_replay_computes` in `tests/java/test_netty_stored.py`, seen to fail without the fix, and `replay_captures_the_next_stored_object.py`.

**Cost.** None beyond BY4's.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
