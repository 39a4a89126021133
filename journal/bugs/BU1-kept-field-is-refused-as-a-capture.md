# BU1. Netty refused a handler that had only kept fields, as if it had a capture

Status: fixed

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A constructor put two objects into a kept map under numbers, and `channelActive` pointed a kept field at one. Every connection was reset. No release had this.

**Cause.** Only an object that was new at that time became sure by being in a field.

**Fix.** Whatever a kept field holds is sure.

**Test.** The rule `origins` in `tests/java/test_netty_stored.py`. It was written with the fix, and later seen to fail with that one line taken out.

**Cost.** None.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
