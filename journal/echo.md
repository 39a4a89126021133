# The echo that a peer without SACK gets

Without SACK, a jump in the path's delay left 163 of 200 Linux terminals unable to survive a later stall ([R1](bugs/R1-stale-retry-clock.md)).
With a TSecr of zero in every ACK that answers no retransmission, none of 800 was lost.
