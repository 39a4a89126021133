# BO1. A half-open connection gets a shifted ACK after a table loss

Status: open

**Found by** a checked load of 1,500 terminals with faults (seed 90103), on overloaded cores, while the wait for a peer's backlog was being built.

**How it shows.** The checker counted seven ACKs of what had never been sent. One was examined. It was 2^30 behind, and went to a half-open connection after a table loss. The peer answered with a RST and dialled again, so nothing was lost.

**Cause.** It has not been traced, and it is not known whether 0.5.0 does the same.

Another seed (90102) had two waits of about 3 s, and two ages that were too low across a table loss. Those have not been traced either.

**Test.** There is none.
