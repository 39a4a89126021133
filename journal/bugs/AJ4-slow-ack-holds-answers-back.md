# AJ4. A slow ACK keeps answers with the issuer until after their deadline

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** A pause of 0.2 s reversed three payments in 25,516.

**Cause.** It is that of [LG7](LG7-slow-disk-lets-time-outs-overtake.md).

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** See LG7.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
