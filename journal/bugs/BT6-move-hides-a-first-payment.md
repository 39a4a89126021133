# BT6. A resize or an upgrade lets a reversal pass a new connection's payment, with no mark

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after one ordinary operation, with stock terminals on a clean link. Rule 3 of the server layer (P-order-1). It is a remainder of LG3, and is not BP14, since the time-out is 0.2 s and the session is new. 253af765 does the same.

**How it showed.** On a link with a round trip of 30 ms, 200 terminals a second each dial, pay at once, dial again 50 ms later and reverse. The table is resized under the running gateway.
At each resize six or seven reversals ran before their payments, and neither had a mark (18 and 19 in two runs of three resizes at 43e6c2a5, and 19 at 253af765). The random load found it twice, at upgrades of the daemon (seeds 881001 and 881004).
The payment had reached the host before the second SYN left, and was handled at its retransmission.

**Control.** With no resize, or if each terminal waits half a second between its handshake and its payment, no reversal runs first.

**Cause.** A frozen table drops the segment that would end a handshake. That connection had no entry, so no survey found it, and its retransmission later looked new.

**Fix.** The move notes each recent handshake. Its address's new connections wait until it has ended, for 3 s at most, and its session begins with a backlog.

**Test.** `BacklogOfAHandshake.OneThatWasHalfOpenAtAMoveDatesItsInputFromOurSynAck`. The finder's script is `resize_hides_a_first_payment.py`. `WAIT=0.5` is the second control.

**Cost.** Addresses are told apart by a hash of 64 values, so others wait too. A peer that has not sent again after 3 s is passed with no mark.
