# BM3. A copied `ByteBufHolder` lost its class

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A reversal, which was a subclass of a `ByteBufHolder` with no field of its own, reached a numbering encoder as a payment.

**Cause.** An inherited `copy()` gives the base class, which was accepted if no field was lost.

**Fix.** Every copy of another class is refused, unless the message's class is Netty's.

**Test.** The rule `copies` in `tests/java/test_netty_stored.py`.

**Cost.** Such a class must override `replace()`.

**Since then.** A message that cannot be copied whole is now refused. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
