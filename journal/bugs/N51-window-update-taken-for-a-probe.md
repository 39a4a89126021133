# N51. After a table loss, a window update does not reach the socket

Status: fixed

**Found by** the simulation, once in 6 million schedules.

**How it showed.** A download to a peer with a small buffer stood still for over a second near its end.

**Cause.** The filter took the update for a window probe of the kind that is a duplicate ACK, and answered it without telling the socket.

**Fix.** Such a segment now always goes to the socket as well.

**Test.** `simulation.window_update_taken_for_a_probe`, which failed 2,240 times in 50,000 seeds without the fix.

**Cost.** None.
