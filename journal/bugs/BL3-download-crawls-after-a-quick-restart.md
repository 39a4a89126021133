# BL3. A download crawls after a quick restart on a long, clean path

Status: fixed

**Found by** an independent test of the wire, by a model that had not written it.

**How it showed.** The gateway was killed and started again at once, during downloads of 4 MB over a clean link with a round trip of 300 ms.
All 24 took 11 to 17 s. With release 0.5.0, 19 of 24 took 1.8 to 3.6 s, and the other five 9 to 10.6 s. No byte or session was lost. After an outage of 2 s on a path of 600 ms, both builds were equally fast.

**Cause.** It came with the fix of [CO1](CO1-own-socket-gives-up.md), whose cost names only time-outs. The ACKs for the old socket's flight arrive after the splice, and the new socket
begins a needless fast recovery. In 0.5.0 a partial ACK's echo undid that (`TCPPartialUndo`). `echo_for_socket` now removes that echo, so the socket
leaves slow start with a threshold of 9 to 24 segments.

**Fix.** The filter sees our socket's retransmissions, so it withholds the echo only from an ACK that may leave one in flight. The finder's downloads then took 2.9 to 3.6 s but for the slowest, which took 9.4 s as in 0.5.0. That is one run.

**A wrong turn.** Counting only the retransmissions that had been seen failed one of the 100,000 fixed seeds. Several ACKs can pass the filter before the socket acts on the first.

**Test.** `Echo.OurSocketGetsNoneWhileARetransmissionStaysInFlight`.
