# NT27. A copied message loses its transient fields

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a message that is written to another channel with a kept encoder loses its transient fields.
The issuer got `null` for a card.

**Cause.** The message was copied by serialization, which leaves out transient fields and those of a base class that is not `Serializable`.

**Fix.** `Copy` writes the omitted fields into the same stream, and puts them into the copy. What such a field holds and cannot be serialized is shared with the original. The same mistake was in the copy of a `ByteBufHolder` whose class has fields and inherits `copy()`,
and that message is now refused.

**Wrong turn.** Refusing every message with a transient field would have reset the sessions of programs that have only a cache there.

**Test.** The rule `copies` in `tests/java/test_netty_stored.py`.

**Cost.** None.

**Since then.** A message that cannot be copied whole is now refused. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
