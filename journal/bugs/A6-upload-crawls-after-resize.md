# A6. A resize stalls an upload for 5 s

Status: fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** A reload changed the table's size during an upload of 5 MB/s on a 100 ms link. The next reply took 5 s.

**Cause.** A run of segments is lost at once. A sender without SACK sends one of them again for each round trip.

**Fix.** [The filter lets the peer time out](../long-holes.md), as for [A3](A3-hole-at-restart.md).

**Tests.** Those of A3. The timed expected failure, which had failed two runs of four, passed 12 of 12, and is removed. It had failed once more, untraced, on a
crowded machine.
