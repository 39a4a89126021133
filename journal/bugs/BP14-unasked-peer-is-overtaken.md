# BP14. After a resize, an idle terminal's dropped payment is overtaken with no mark if its time-out is 3 s

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after one ordinary operation. Rule 3 of the server layer (P-order-1). It is a remainder of LG3, through the rule of BJ8 that an idle peer is not asked. The manual says that a wait which ends without the peer's word is marked.

**How it showed.** Linux terminals without timestamps lose their first SYN, so their retransmission time-out is 3 s. They are idle for 30 s, and then pay one after another while the table is resized under a running gateway. Each dials again and reverses. Every payment that the move had dropped, 22 and 18 of about 320, ran after its reversal, and neither had a mark (2 of 2). With a least time-out of 4 s and no lost SYN it was 28 and 19. A table loss showed it for one payment in the one run with 4 s, in none of three with 3 s, and once in the random load with seed 771020.

**Control.** If no SYN is lost, so that the time-out is 0.2 s, no reversal runs first.

**Cause.** The frozen table dropped the payment and noted nothing, so the move took its sender for idle and left it unasked.

**Fix.** The filter reports such a segment to the daemon, as it does a RST, and the new table then asks that peer. The first version did so only for held sessions, since the filter refuses the daemon's late answer for a live one.

**Test.** `Backlogs.AnIdlePeerIsAskedIfAMoveHasDroppedItsInput`. The finder's script is `unasked_peer_is_overtaken.py`.
