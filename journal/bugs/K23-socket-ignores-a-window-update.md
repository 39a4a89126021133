# K23. A download hangs when our socket ignores the peer's window update

Status: fixed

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

The last is [kept as a patch](../experiments/socket-wl1/window-from-the-right-edge.patch). It lost because it changes the ordinary path of
every resumed session, and because the host's conntrack would take each such segment for unacknowledged data.

**Fix.** The entry follows the socket's SND.WL1 by Linux's own rule: a new ACK sets it, and any other segment can only raise it. While the
socket has nothing in flight, an empty segment that offers room is given to it at that number, and so is the lent room. With no hole that
is RCV.NXT, as before. An adopted socket's SND.WL1 is unknown. It matters only if the socket has neither output in flight nor room, and
then the socket's right edge stands for it until the next new ACK.

**Tests.** `simulation.socket_ignores_the_lent_room` and `simulation.socket_ignores_a_window_update` now have no failure in 100,000 seeds.
`test_a_window_update_counts_after_the_peer_has_gone_back_to_a_hole` in `tests/wire/test_unanswered.py` shows it on a real kernel, with and
without a table loss.

**Cost.** Eight bytes in each entry.
