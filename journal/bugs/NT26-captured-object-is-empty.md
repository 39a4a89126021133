# NT26. What `channelActive` has captured is empty after a restart

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a listener that captured a kept object in `channelActive` sees an empty one after a restart.
After a kill, five batches of 300 were settled as 0, with no warning.

**Cause.** The replay of `channelActive` makes a new object, and loading then put the stored one into the field alone.

**Fix.** Each save notes where the objects that were made with the pipeline had been put (`Origins`). After a restart, the new object in that place stands for the stored one. The handlers, and the timers and listeners
that the replay has made, are then searched for it and given the stored object (`Captures`). A lambda or a record cannot be changed, so it is made again. An object that a later step has replaced is no longer kept, and is left alone.
What 0.5.0 stored has no such notes, so its objects are taken to be where they were made.

**Wrong turns.** These were reasoned through and not built. Refusing such a replay would stop correct programs after their first crash. Loading into the new object would put programs at risk that capture nothing, since records and views cannot be refilled.

**Limits.** A service that sessions share is searched only once. The search goes six fields deep and stays out of the JDK's classes, so it does not reach into a static or transient map. The manual forbids keeping a kept object there.

**Test.** `test_listeners_and_timers_get_the_stored_objects_for_those_that_they_captured` in `tests/java/test_netty_stored.py`.

**Cost.** A name in the store for each such object, and a short search for each stored session at a start.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
