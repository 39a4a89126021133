# K42. The SYN that looks for an old peer resets that peer's new connection

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 31.

**How it showed.** After a reboot, a terminal that was dialling again from its old port failed in `connect()`.
With SYNs lost for 2.5 s, 100 of 100 did.

**Cause.** With no record, the tombstone asks for the peer's position with a bare SYN. A peer in SYN-SENT
takes that for a simultaneous open, and the tombstone reset its SYN-ACK.

**Fix.** Such a SYN-ACK completes a new session, which has no socket and is offered to the owner. That needs a listener that would have taken the
connection. The SYN has moved to the end of the old output, since the RST behind it had exactly the new connection's RCV.NXT.

**A failed attempt.** The SYN first had no options. Linux scales its window after a simultaneous open all the same, so a download crawled at 63 bytes
a segment. The SYN now has the options of the old session, and always offers scaling. Until 0.6.0 a peer was refused if only its new connection had scaling.

It was also refused if its own SYN had arrived and the SYN-ACK had been lost, since the half-open socket was in the way. The tombstone now sends no SYN while a socket has the flow.

**Test.** `test_a_peer_that_is_dialling_from_its_old_port_connects_after_a_reboot` in `tests/wire/test_resets.py`, and the two tests that follow it. Each failed without its fix.

**Cost.** That connection's peer sends segments of the default size, since the SYN names no MSS.

**Limit.** The peer is still refused if the service is in drain mode, where a new connection must be a plain one that only a listener can make, or if its own SYN crosses the tombstone's on the path.

**Test of what is left.** [`left/drain_refuses_a_redial_after_a_reboot.py`](../../tests/finds/left/drain_refuses_a_redial_after_a_reboot.py) shows the case of a drain, and is expected to fail. No test shows the crossing SYNs.
