# AP5. A request is overtaken around a resize

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** One request in 22,022 was handled 0.2 s after that of a later connection.

**Cause.** It was not traced, but the delay and the fault are those of [LG3](LG3-resize-lets-reversals-overtake.md).

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** See LG3. The finder's load was not run again.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
