# BQ5. In Netty, a captured object that was kept under a computed name was empty after a restart

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** `channelActive` put a batch into a kept map under a counter's or a random text, and a listener captured it. After a kill, a total of 300 was settled as 0.

**Cause.** A member under a text was known only by that text, which the replay computed anew.

**Fix.** A map's only new member has a second place, by its rank, which counts if its key finds nothing. Of several new members, only those under a literal text, an enum or an attribute's name are sure to be found again. The capture of any other is refused by name at the opening, unless a kept field has it too.
The same goes for several that are added to an existing list, since a replay that adds fewer gave a listener the wrong one.

**Test.** The rule `origins` in `tests/java/test_netty_stored.py`. The finder's script has all nine ways in one program, so the two ways that are now refused are left out of it.

**Cost.** A program that captures one of several members under fixed numbers, or always adds the same two to a list, is refused too, although it would have worked.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
