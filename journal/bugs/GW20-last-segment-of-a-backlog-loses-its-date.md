# GW20. A time-out passes the answer in a backlog's last segment, with no fault and no mark

Status: fixed

**Found by** [the independent check of the switch](../experiments/switch-check/README.md), when it was run on 0.6.0 for [the port of the gateway](../porting-the-gateway.md).

**How it showed.** An issuer with Nagle's rule, 30 ms away, answered just in time, and a fifth of the syncs took 20 to 100 ms. Five of 32,453 payments were reversed although their answers were timely, by up to 65 ms. Without Nagle's rule none of 66,481 was.

**Cause.** Such an issuer keeps an answer back until our ACK comes, so its backlog usually ends with a segment that has answers in it. The filter ends the backlog under the session's lock, and copies the segment after it has let go of that lock.
Input counts as arrived only once the copy or the socket has it. A worker that asked in those microseconds saw neither a backlog nor input, and forgot the date. By reading, a redial's survey could miss a payment in the same way.

**Wrong guesses.** The first trace suggested that two short flights were too weak a sign of the end. But they were right: the buffer was empty. Pacing by the issuer's BBR was suspected next, and the capture showed none.
Of three cases in 60,481 answers with a capture, two were the rig's own, whose link had read a segment late. In the third, two time-outs ran together just as the answer arrived.

**Fix.** The backlog keeps its date until the segment that has ended it can be read. No rule about the peer changed.

**Test.** `BusyUpstream.TheWriteThatEndsOneKeepsItsDateUntilItCanBeRead` failed without the fix. To make the race likely, the worker was built to ask without a pause, in place of every 5 ms. Then 13 of 7,770 answers were overtaken without the fix (3 runs, each of which failed), and none of 11,178 with it (4 runs).

**Cost.** If the socket refuses that segment and the copy has no room, deadlines wait for its retransmission, for 3 s at most.
