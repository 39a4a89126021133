# AM3. A keep-alive or window probe that reaches the socket can go unanswered

Status: fixed

**Found by** the simulation, six times in 40 million schedules. [The table of seeds](../simulation.md#the-last-failures) has each.

**How it showed.** A peer that allows three tries gave up, although one of them had reached the host and the path had lost no answer to it.

**Cause.** The filter left the answer to a live session's socket. A table loss between the probe and that answer swallowed it. Linux also answers only two such segments a second, and
the model's Linux answers none that has an old timestamp.

**Fix.** The filter answers as it passes the probe on, whether that is empty or has one byte. The socket's own answer to a keep-alive follows only if it brings room that the peer needs. Keep-alives that come less than 0.1 s apart are still left to the socket, so that two ends cannot answer each other without end.

**Cost.** The filter copies each such packet. A probe whose byte the socket takes draws one more ACK.

**Tests.** `PeersProbe.*`, and `simulation.sockets_answer_lost_with_the_table`, whose scenario failed 1,842 of 20,000 seeds before.


