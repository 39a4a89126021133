# K23. A download hangs when our socket ignores the peer's window update

Status: open

**Found by** the simulation.

**How it shows.** A peer shuts its window during a recovery while its own input has a hole. The download then hangs for good, or our socket gives up. It takes about one drawn schedule in ten million, and has not been seen
on a real kernel.

**Cause.** Segments from beyond the hole raise our socket's SND.WL1. Behind our zero window, a BSD peer goes back to SND.UNA, so the socket ignores its window update. It also ignores the room that the filter lends it for a probe.

**Attempts,** as failures of the two shrunk scenarios in 100,000 seeds. Without a cure they have 29 and 12.

| Empty segments reach the socket from | Failures |
|---|---|
| The end of the input that has arrived | 125 and 12. The lent room still came from RCV.NXT, and a second table loss forgets how far the input went. |
| The socket's right edge, while an earlier socket's output is outstanding | 15 and 0. SND.WL1 then stayed at the edge, and later updates from the true SEQ were ignored. |
| The right edge, whenever a resumed socket has nothing in flight | 0 and 0 |

The last is [kept as a patch](../experiments/socket-wl1/window-from-the-right-edge.patch), and is not in the product. It changes the ordinary path of every resumed session, and an adopted socket's edge is only
estimated: one byte too far, and Linux drops the ACK. It has not been run on a real kernel.

**Tests.** `simulation.socket_ignores_the_lent_room` and `simulation.socket_ignores_a_window_update`, which are expected to fail.
