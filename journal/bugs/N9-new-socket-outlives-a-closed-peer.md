# N9. A new socket waits for minutes if its peer closes before it has caught up

Status: fixed

**Found by** the simulation, in about two of a million schedules.

**How it showed.** Both streams were whole, and the peer had closed. The replacement's socket went on retransmitting until it gave up.

**Cause.** After a table loss the new socket sends the stored output again. The peer's RST to that ends the session as finished. The
tombstone then answered each segment of the socket's with an ACK for all the output, which the socket had yet to send, and so ignored.

**Fix.** The tombstone acknowledges no more than the segment that it answers.

**Test.** `simulation.peer_has_closed_before_the_new_socket_catches_up`, which failed with 15 in 100 seeds.

**Cost.** None.
