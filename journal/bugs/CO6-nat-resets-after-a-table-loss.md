# CO6. A table loss makes a NAT reset sessions that have a long reply waiting

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a table loss, a Linux NAT resets terminals that are reading a long reply.
Ten losses under a running gateway cost 24 to 120 of 400 sessions. Release 0.4.0 lost none.

**Cause.** `call::answer` sends ACKs from the end of the stored output, which is far outside the peer's window. The NAT does not translate them, and its own stack answers with a RST that the filter must accept.

**What is unsound.** Doubting such a RST leaves the invalid segments on the wire.

**Fix.** The notice of a missed segment carries its ACK and window. Until the peer is located, `answer_late` answers from that ACK, and takes its new SEQ from no further than that window's edge.

**A wrong turn.** An ACK number of zero first stood for a segment without one. The simulation, whose numbers start near the wrap, met a real zero in one of 2,000 seeds.

**Tests.** `LateAnswer.ItStaysInsideTheWindowOfTheMissedSegment`, and `simulation.nat_and_a_long_reply_at_a_table_loss`, which failed 1,151 of 2,000 seeds before. [`core/nat_resets_after_table_loss.py`](../../tests/finds/core/nat_resets_after_table_loss.py) is the finder's script.
