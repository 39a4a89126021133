# M8. With a queue on the host's input, a socket's RST loses its session

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** With the trigger of [A13](A13-late-syn-pays-twice.md), 9 to 27 of 40 sessions stayed held although the worker had resumed them, and were reset at the hold time. With 0.3.0 it was 1 to 4.

**Cause.** A segment that had been translated for an earlier socket met the new one in SYN-RECEIVED. Linux answers that with a RST and keeps the socket. The filter took any RST of the socket's for its death, and an idle socket
never found out. The fix of A13 lets a session go live on an earlier attempt's SYN, which widened that moment. I had seen these RSTs coming, and assumed that the library would try again.

**Fix.** A dying socket's RST has an ACK. One without counts only if the socket is gone. The finder's script then had 640 exact replies through 16 kills, in each of three runs.

**A wrong first try** did the same for sessions that nobody had claimed, and the simulation lost two peers in 100,000 schedules. There the RST comes from another listener's half-open socket, and does show that the session has none.

**Test.** `Splice.ASocketThatRefusesAnEarlierSocketsSegmentKeepsTheSession`.

**Cost.** None.
