# BA1. While one byte or a FIN waits for its commit, the socket hears no ACK from a peer without window scaling

Status: open

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** The uncommitted input is exactly one sequence number, and waits for 0.2 s, so that the filter shuts the window. The peer is stock Linux without window scaling. A peer whose small receive buffer gives it a scale of zero does the same.

1. With no fault: a terminal half-closes after its request. A bare Session commits the request, leaves the FIN to `close()`, and after a second sends 1 MB.
2. The reference gateway, on a host with keep-alives of 5 s and three probes, is frozen for 14 s, with `--hang-limit 0`. Each terminal sends one byte meanwhile.

In the first form, none of 20 had the reply after 20 s, when each had about a tenth of it. In the second, all 20 were reset as `timed_out`, although the capture shows that each answered every probe. Both failed in 3 of 3 runs.

All replies came in 1.5 s with the FIN committed at once, with window scaling, and with a plain Owner. Nobody was reset with two bytes, with window scaling, or with `--plain`.

**Cause.** Behind our zero window such a peer's ACKs have the SEQ of its SND.UNA, which is here one before the socket's RCV.NXT. `peer::deliver` (`src/protocol/from_peer.hpp`) takes `in.start == rcv_nxt - 1` for a probe, and so does not move the SEQ.
`brings_ack` (`src/protocol/incoming.hpp`) does not apply, since it wants a SEQ below `last_ack_sent`. The socket answers each ACK as a keep-alive, and takes nothing from it. Its output then moves only on its backed-off timer.

**Cure to try.** Move any empty segment whose SEQ is at or above `last_ack_sent`. If it may be a probe, let the filter answer it as well.

**Test.** [`core/uncommitted_fin_stops_the_reply.py`](../../tests/finds/core/uncommitted_fin_stops_the_reply.py) and [`core/one_waiting_byte_times_the_session_out.py`](../../tests/finds/core/one_waiting_byte_times_the_session_out.py) show it, and are expected to fail.
