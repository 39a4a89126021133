# AM1. A new socket never sees the peer's window, and gives up

Status: fixed

**Found by** the simulation, once in 20 million schedules (seed 51082952391059834). Shrinking that seed showed a second way.

**How it showed.** The peer answers no window probes. After a table loss and a crash, the new socket took the peer's window for zero, and probed until it timed out.

**Causes.** The filter lends room to a socket that has sent nothing since a table loss. Output that the pacer had refused counted as sent, so that socket got none.
And a socket ignored a window that came with old input, because its ACK was only for an earlier socket's output. The filter knew that the window was open, and still passed the probes on.

**Fix.** Only output that leaves ends the claim to room. The filter also answers the probe of a socket that is behind the output, if the peer's window is open.

**Tests.** `simulation.refused_output_keeps_the_claim_to_room`, whose scenario failed 39 of 100,000 seeds before, and `Coincidence.ANewSocketThatHasIgnoredThePeersWindowIsShownItAgain`.
