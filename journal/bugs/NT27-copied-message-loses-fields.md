# NT27. A copied message loses its transient fields

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a message that is written to another channel with a kept encoder loses its transient fields.
The issuer got `null` for a card.

**Cause.** By reading, `Writes.unchanging` copies by serialization.

**To try.** Refuse any class on which reflection and serialization differ, for messages as for fields.

**Test.** [`netty/copied_message_loses_fields.py`](../../tests/finds/netty/copied_message_loses_fields.py) shows it, and is expected to fail.
