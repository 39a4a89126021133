# BA1. While one byte or a FIN waits for its commit, the socket hears no ACK

Status: fixed

**Found by** an independent test of the filter, by a model that had not written it.

**How it shows.** Linux terminals without window scaling half-closed, and a Session left the FIN uncommitted. None of 20 had its reply of 1 MB after 20 s. With one byte waiting under a frozen gateway, the host's keep-alives reset all 20.

**Cause.** Behind our zero window, such a peer's ACKs have the SEQ of its SND.UNA. That is one before the socket's RCV.NXT, so both the filter and the socket took them for keep-alives.

**Fix.** Such a segment is moved to the socket's RCV.NXT. If it acknowledges nothing new it may be a probe after all, so the filter answers it.

**Test.** `Coincidence.TheSocketHearsAcksWhileOneByteWaitsBehindAZeroWindow`.

**Cost.** The filter sends at most ten such answers a second.
