# Whose stall is it?

## The problem

Three kinds of upload stalled on the real kernel, and nobody had run plain TCP beside them.
`experiments/stalls/test_controls.py` does, with the same link and peer; for plain TCP an outage is a
blackout at the router. All runs were on Linux 6.18 and 32 shared cores, at a load of 20 to 60.

| Stall | Whose |
|---|---|
| Under loss, with `sack = true` | Partly ours, and that part is [cured](sack.md#the-cause) |
| A peer without timestamps loses a segment after an outage | The peer's |
| A BBR peer crawls after a series of faults | The peer's |

## A peer without timestamps

Forty cubic peers send 200 KB into an outage of 8 s, and the link then loses 2% with a 10 ms round
trip. The clock starts at each peer's first ACK, which leaves out the 7 s and more that plain TCP takes
to notice that the link is back. Uploads that took over 3 s, in two runs:

| Peer's options | Plain TCP | Holdfast, `sack = true` |
|---|---|---|
| None | 10 and 7, of 14 to 30 s | 1 and 0, of 7.6 s |
| Timestamps | 0 and 0 | 0 and 0 |
| SACK | 0 and 0 | 3 and 3, of 3.3 to 11 s |

A third run, with the peers' whole upload in flight, gave 24 on plain TCP with no options and one with
SACK, and none on Holdfast.

In the capture, the ACK that ends the outage covers a retransmission, so it gives no sample and the timer
stays backed off. The next segment is lost. The peer ignores the duplicate ACKs, because without SACK it
stays in its loss state until something *new* is acknowledged, and it waits out the timer. Plain TCP meets
this more often, since it must send its whole flight again with the long timer. The input copy spares that.

I looked for a way to shorten the timer and found none. An ACK for a segment that was sent only once
would be a sample as long as the outage. An ICMP error undoes a back-off, but reaches an application that
has set `IP_RECVERR`.

The last row is ours in a sense: blocks would have repaired the hole without the timer, and promise 1
forbids them. With the default, such a peer is in the first row.

## BBR

BBR concludes that it is being policed when two intervals in a row each lose a fifth of their segments and
deliver at about the same rate. It then keeps to that rate, with a pacing gain of 1, for 48 rounds. A timeout
counts the whole flight as lost, so evenly spaced outages can pass for a policer, whatever causes them.

I suspected our zero windows. Thirty peers uploaded through 50 outages of 0.3 to 0.8 s at 5% loss, in four
runs with timestamps and four without:

| | Peers whose estimate fell below 12 kB/s | Their rates, kB/s | With a gain of 1 |
|---|---|---|---|
| Plain TCP | 3 of 240 | 3.7, 5.4, 11 | 2 |
| Holdfast | 2 of 240 | 4.4, 8.7 | 1 |

Earlier drafts of the experiment gave 3 of 210 on plain TCP, and 1 of 60 with a killed gateway, at 2.2 kB/s.
So it needs no zero window. The counts are too small to say which is the more prone.

Echoing the first transmission's timestamp would make the peer undo the timeout and forget the interval.
But it would also take the outage for a round trip, which the filter [moves the echo](pacing.md) to
prevent. Not built.
