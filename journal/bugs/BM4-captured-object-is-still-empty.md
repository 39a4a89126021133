# BM4. A listener still got an empty object after a restart, if a collection was involved

Status: partly fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** After a kill, a listener still had an empty object if that was kept in a set, at the front of a queue or under a computed key, or if it was captured inside an object of the JDK.

**Cause.** Members were known by their index or key, which a replay changes. The search for captures stays out of the JDK.

**Fix.** A member is now known by its rank among those that the replay has added.

**What remains.** An object that is captured inside a `List.of()`, an `Optional` or `andThen()` is not replaced, and nor are several that go into one set. The manual now promises only a direct capture.

**Test.** The rule `origins` in `tests/java/test_netty_stored.py`.

**Cost.** None.
