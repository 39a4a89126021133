# BL5. Reopenings overrun a narrow link, and terminals give up

Status: fixed

**Found by** an independent test of the wire, by a model that had not written it.

**How it showed.** 900 Linux terminals with `tcp_retries2=5` shared a link of 2 Mbit/s with a queue of 100 ms, and each made two requests in an outage of 17 s.
Up to 364 of them timed out after the return. At 20 Mbit/s none was lost, nor with `tcp_retries2=8`.

It was first taken for a regression, since release 0.5.0 had lost at most 26. Run side by side, the two lose alike:

| Build | Terminals lost, in each run |
|---|---|
| 0.5.0 | 2, 31, 32, 33, 55, 100 |
| Before the fix | 0, 6, 9, 10, 38, 46, 69, 89 |
| With it | 0 in each of nine |

The result depends on the phase of the terminals' timers. With half a second more before the kill, both builds lost 0 to 2.

**Cause.** Captures from both ends of the link show it. Reopenings began at the rate that had suited the first replies, and each set off 3 kB on the way back. That was five times what the link carries,
and the law needed over a second to lower its rate, because a full queue also drops the answers to its probes. Some 300 terminals lost their flight in that second.
They then retried together, overflowed the queue at each try, and gave up after the fifth. All five victims that were traced had been reopened in that second.

**Fix.** Reopenings have a slow start of their own (`daemon/sessions/flight.hpp`). Each stays in flight until a probe that left after it has been answered, and the limit on those in flight grows only while the queue is short.
So the pacer can run ahead of its evidence by one round trip at most.

**Wrong guesses.** The first was the bound of 6 s on pacing that came with [CO2](CO2-pushes-keep-windows-shut.md). That did open all remaining windows at once, so it is now 20 s, and a Linux peer gets its ACK after 6 s, for its user time-out.
The loss stayed. So it did with reopenings kept behind repeats, and with retries left unanswered as before [BA2](BA2-pacer-loses-quick-retriers.md).

**A failed attempt** gave reopenings an eighth of the rate, and let that share move quickly. It lost 1 terminal in four runs, but still overran the link for 0.7 s and then swung, since a rate goes on while no answer comes.

**Tests.** `Pacer.ReopeningsDoNotOverrunTheWayBackAtTheRateOfFirstReplies`, whose model dropped up to 99 backlogs before and drops 16 now, and `Queue.LinuxGetsItsAckInTimeWhileItsWindowStillWaits`.
[`core/end_of_pacing_loses_terminals.py`](../../tests/finds/core/end_of_pacing_loses_terminals.py) is the finder's script.

**Cost.** Backlogs start a few round trips later. On this link the last one ended after 14.0 to 17.5 s, against about 14 s. The first form of the fix caused [BT8](BT8-one-download-stalls-reopenings.md).
