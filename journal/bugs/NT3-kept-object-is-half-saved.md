# NT3. A `Serializable` class was accepted and saved only in part

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** After a crash, totals of 300 were zero if they were in a base class that was not `Serializable`, or in a transient field that
`writeObject()` stored. A base class with no constructor without arguments could not be loaded at all.

**Cause.** Changes are found by reflection and stored by serialization, and nothing checked that the two see the same fields.

**Fix.** `SerialForm` compares them once for each class. A class that would not be loaded whole is refused, with the field or constructor at fault. In
a class that writes itself, transient fields are watched and set back like the others.

**Wrong turns.** A first patch refused every class that writes itself and has a transient field. That would have shut out the collections of common
libraries, which are saved correctly.

**Limits.** A class's own `writeObject()` is trusted to store all of its fields. A collection that writes itself is watched through its members, and
not through its transient fields.

**Test.** The rules `bases` and `serial-forms` of `test_the_rules_that_need_no_store` in `tests/java/test_netty_fields.py`, seen to fail without the
fix.

**Cost.** Some classes that were accepted are now refused, with stored sessions held. The stored form is unchanged.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
