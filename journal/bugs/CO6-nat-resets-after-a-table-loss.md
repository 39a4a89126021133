# CO6. A table loss makes a NAT reset sessions that have a long reply waiting

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss, a Linux NAT resets terminals that are reading a long reply.
Ten losses under a running gateway cost 24 to 120 of 400 sessions. Release 0.4.0 lost none.

**Cause.** `call::answer` sends ACKs from the end of the stored output, which is far outside the peer's window. The NAT does not translate them, and its own stack answers with a RST that the filter must accept.

**To try.** Until the peer is located, answer from where its missed segment stood.

**What is unsound.** Doubting such a RST leaves the invalid segments on the wire.

**Test.** [`core/nat_resets_after_table_loss.py`](../../tests/finds/core/nat_resets_after_table_loss.py) shows it, and is expected to fail.
