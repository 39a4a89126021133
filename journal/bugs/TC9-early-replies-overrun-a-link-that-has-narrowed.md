# TC9. Early replies overrun a link that has narrowed, and terminals give up

Status: open

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), which ran the scripts of fixed bugs again at 7f36a9d6.

**How it shows.** The script of [BL5](BL5-end-of-pacing-loses-terminals.md) has 900 Linux terminals with `tcp_retries2=5`, whose link drops to 2 Mbit/s at the kill. Each has 3 kB waiting after an outage of 17 s.

| Build | Terminals lost, in each run |
|---|---|
| 0.6.0 | 0, 1 |
| Six later commits before early replies | 0 in eight runs, 2 and 42 |
| ddd84e6c, which added early replies | 251 |
| e519cf87 and later | 156, 168, 178, 189, 203, 212, 217 |
| The same, with the link narrowed 12 s before the kill | 0 |

**Cause.** The usual traffic before the kill says that the link is wide, so all 900 get an early reply, and each of those opens a window. That skips the slow start of reopenings, before any queue can take the verdict back. The last row had no early reply.

**Cured for slow hosts.** The verdict rested on one burst of 1,600 packets a second. Early replies gain nothing at such a rate, since one worker splices many times as fast. They now need a usual rate of 4,000.
That alone left losses of 0, 0 and 66, because a wide link also doubles the first rate, and with it the least. Both now need that rate.
The script then lost no terminal in nine runs, and 25 in a tenth. In the last four of them 0.6.0 ran beside it, lost none either, and had as many drops: 370 to 2,400 against 500 to 2,200.

**What is open.** A faster host whose link has narrowed, or is nearly full, still opens all its windows before any probe can object. No script stages that yet. The cure is for early replies to keep the window shut, and to join the queue of reopenings.

**Tests.** `Pacer.AFewBusySessionsDoNotShowThatALinkCanTakeEarlyReplies`, and `tests/finds/core/end_of_pacing_loses_terminals.py`.
