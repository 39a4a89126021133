# BE6. Netty refused kept classes that Java stores whole

Status: fixed

**Found by** an independent test of the fixes to the Netty channel, by a model that had not written them.

**How it showed.** Two classes that 0.5.0 kept through a crash were refused, and their sessions reset. One had `writeObject()` and a transient lock. The other had a base class that is not `Serializable`, with only a constant in it. No release had this.

**Cause.** The fix of [NT3](NT3-kept-object-is-half-saved.md) judged a class by its shape. It took every transient field of a class that writes itself for a stored one, and every field of such a base for a lost one.

**Fix.** Both now go by evidence. A change under a transient field counts only if the written bytes change, and what the field leads to is set back only then, so a lock, a cache or a shared service does no harm (`Hidden`). A base's final field is accepted if it has the value that a load gives it.

**Test.** The rule `sound-classes` in `tests/java/test_netty_stored.py`.

**Cost.** Such a class is serialized once more for each save. If it writes something that cannot be set back, such as a `StringBuffer`, undoing a change of that resets the session.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
