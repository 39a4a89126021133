# K42. The SYN that looks for an old peer resets that peer's new connection

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 31.

**How it shows.** After a reboot, a terminal that is dialling again from its old port fails in `connect()`.
With SYNs lost for 2.5 s, 100 of 100 did.

**Cause.** With no record, the tombstone asks for the peer's position with a bare SYN. A peer in SYN-SENT
takes that for a simultaneous open, and the tombstone resets its SYN-ACK.

**To try.** When a SYN-ACK answers that SYN, complete the simultaneous open as a new session.

**Test.** `test_a_peer_that_is_dialling_from_its_old_port_connects_after_a_reboot` in
`tests/known/test_openings.py`, which is expected to fail.
