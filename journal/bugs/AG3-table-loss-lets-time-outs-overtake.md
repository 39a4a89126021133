# AG3. Time-outs overtake answers when the table is lost

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** 106 of 23,625 payments were reversed under `drop-state` alone.

**Cause.** It is that of [LG4](LG4-resize-lets-time-outs-overtake.md).

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** See LG4.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
