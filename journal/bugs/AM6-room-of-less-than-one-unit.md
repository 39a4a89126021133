# AM6. A new socket is shown less than one unit of room, and gives up

Status: fixed

**Found by** the simulation, once (seed 12246946389795536).
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md), and has not been repeated on this code.

**How it showed.** The peer has a window scale of 14, and answers a probe only at its own RCV.NXT − 1. After a table loss and a crash, the new socket probes until it times out.

**Cause.** A long-delayed segment, by reading a fragment, put the edge of the peer's window 72 bytes past SND.UNA. The filter took that for room and lent none, but the socket sees only whole units of 16 KiB.

**Fix.** `finds_room` takes room of less than one unit for none, and so lends the socket a unit.

**Test.** `Coincidence.RoomOfLessThanOneUnitIsNone`.
