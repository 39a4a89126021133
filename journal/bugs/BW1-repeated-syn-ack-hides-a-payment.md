# BW1. After a resize, a repeated SYN-ACK lets a reversal pass a new connection's payment, with no mark

Status: fixed

**Found by** an independent test of the last changes to the order of events and the mirror, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after one ordinary operation, with stock terminals on a clean link. Rule 3 of the server layer (P-order-1). It is a remainder of [BT6](BT6-move-hides-a-first-payment.md), which is marked as fixed.

**How it shows.** This is BT6's case over a round trip of 0.4 or 0.6 s, so that the kernel repeats its SYN-ACK before the terminal repeats its payment. From 16 to 46 reversals ran first, and neither side had a mark (5 of 5 runs with two to four resizes, at ef30f5e6 and 9f3a94db). Two runs with a single resize held.
The payments came after 1.4 to 2.1 s, which is within the 3 s that BT6's account allows. Over 30 ms it showed for terminals with a retransmission time-out of 2 s (one run), and not with one of 1 s (two runs).

**Control.** With no resize, or over 30 or 300 ms with Linux's own time-out, no reversal runs first.

**Cause.** By reading. `establish()` dates the backlog from `opening.ours_at`, which `note_syn_ack()` sets anew at each repeat. The peer's bare ACK of the repeat ends the handshake, and with it the wait. The backlog then seems younger than the redial.

**Script.** `repeated_syn_ack_hides_a_payment.py`, and with `RTT=0.03 RTO=2s`.

**Fix.** The dropped input is dated from the peer's first SYN, and not from our latest SYN-ACK.

**Test.** The finder's script is in `tests/finds`, and held in five runs of five after the fix. There is no test in the gate.

**Cost.** None.

**Since then,** the script let 10 reversals pass unmarked in 1 of 13 runs of 0.6.0, on an overloaded machine. That was not traced. All that follows a resize now has [the marks that follow a hold-up](../marks-from-history.md), so only the order can still be wrong.
