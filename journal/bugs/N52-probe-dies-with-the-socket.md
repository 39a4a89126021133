# N52. A probe that reaches a dying socket is not answered

Status: fixed

**Found by** the simulation, once in 6 million schedules.

**How it showed.** A peer with three retries probed a zero window just as the application died. The path lost its next tries, and it gave up.

**Cause.** The filter had passed the probe on for the socket to answer, and then dropped that socket's RST.

**Fix.** If an answer is still owed, that RST becomes our last ACK.

**Test.** `simulation.probe_dies_with_the_socket`, which failed without the fix.

**Cost.** A crash can send one duplicate ACK for such a session.
