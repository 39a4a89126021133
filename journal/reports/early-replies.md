# A first independent test of early replies

A model that had written none of the code tested bf855a1a for about ten minutes, on eight cores of a busy machine. It found two narrow ways for a blocked terminal to be served,
[TB1](../bugs/TB1-block-waits-for-the-splice.md) and [TB2](../bugs/TB2-rule-that-passes-syns.md). It saw no wrong or repeated byte, and no lost session apart from unfinished TLS handshakes.

| What ran | Faults | Result |
|---|---|---|
| 18 drills with 2,340 to 2,540 sessions: pipelining, long replies, TLS, upstreams and bad links | 352 kills, crash loops, takeovers, upgrades, freezes, daemon restarts and power losses | All four promises held. Each of 17 runs counted 5,000 to 35,000 early segments. |
| 12 runs of the tester's own rig with 1,500 sessions, FINs and RSTs | 240 kills, and 960 blocks in an outage | All passed. |

Eight drills ended with status 1 because the tester's own diagnostic command failed. In one of them it found no daemon's socket, which was not traced. One TLS run had two waits of over 3 s outside any fault, the longest 3.8 s.
Eleven drills left time for shelves to form, but nobody checked that they did. Steps and the order between connections were not tested.
