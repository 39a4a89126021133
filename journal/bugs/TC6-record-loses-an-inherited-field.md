# TC6. In Netty, a class of 0.6.0 that becomes a record silently loses its inherited fields

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at 5325f9bc.

**How it shows.** A kept object has a total of 300 in its superclass, and the next release makes its class `record Shift(long total)`, as the manual advises. Each of five terminals added 1 and was told "total 1", and nothing was logged.
The same happened to a field of the class itself that had another name than the component. The manual says that a release which would lose a member stops.

**Cause.** Java's serialization skips the data of a superclass when it loads a record, and any field that is no component. `Migration` sees only the finished record, which is a value.

**Fix.** The reader looks at the stored descriptor of each class that is now a record. The value is unreadable, which stops the release with the sessions held, if the class had a `Serializable` superclass, wrote data of its own, or had a field that is no component.
Java's interface shows only the last of these, so the other two are read from the stream's bytes, whose grammar is specified.

**Cost.** A stored record does not say that it was one, so a release that takes a component out of a record must now give its name to `Declare.dropped()`, as for a field.

**Test.** `migrations` in `tests/java/Forms.java`, and `tests/finds/netty/record_loses_an_inherited_field.py`.
