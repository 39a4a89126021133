# BM4. A listener still got an empty object after a restart, if a collection was involved

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** After a kill, a listener still had an empty object if that was kept in a set, at the front of a queue or under a computed key, or if it was captured inside a `List.of()`, an `Optional` or `andThen()`.

**Cause.** Members were known by their index or key, which a replay changes. The search for captures used reflection, to which the JDK's classes are closed, and it also gave up at a depth of six and at arrays of over 16.

**Fix.** A member is known by its rank among those that the replay has added. The search reads and writes references through JNI, which has no checks of access, so it needs to know no class and no longer rebuilds lambdas.
It takes the nearest 32,768 objects, and hashes a table again if it has replaced a key. An object that a restart could not tell from another, such as one of several in a set, is refused by name at the opening if anything has captured it.

**Wrong turns.** Filling the new objects with the stored contents would need no search, but `channelActive` can capture both a stored object and its new twin. A service was first recognised as whatever the last session had also led to.
With the JDK's collections open, that would take in another session's task in a shared list, so it is now what two sessions reach through the same fields.

**Test.** The rules `origins` and `wrapped`, and `test_a_captured_object_that_a_restart_could_not_tell_from_another_is_refused`, in `tests/java/test_netty_stored.py`. The last two were seen to fail without the fix, and the finder's script now holds.

**Cost.** The first session of a restart may spend some milliseconds in the services that its handlers refer to. A captured key of a `Set.of()` with three or more members stops the restart, with the sessions held.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
