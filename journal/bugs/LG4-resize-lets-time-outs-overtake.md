# LG4. A move or a loss of the table lets time-outs overtake answers

Status: fixed

**Found by** an independent test of payment switches under load, by a model that had not written the code.

**How it shows.** Four resizes, upgrades or table losses reversed from 3 to 181 approved payments.

**Cause.** The filter dropped the issuer's segments meanwhile, and the engine's loop noticed no absence.

**Fix.** Both begin a backlog, and no deadline passes while the filter cannot answer for an upstream. [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** `Backlogs.AfterAMoveShortSegmentsMayBeRetransmissions`. The finder's load then reversed none under any of the three faults.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
