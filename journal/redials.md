# Chains of new connections after an outage

## Problem
[The listen queue](listen-queue.md) and [the shortlist](shortlist.md) left four targets unmet at full size, all where terminals share addresses.

| Scenario | Figure | Before | Target |
|---|---|---|---|
| `redial` | Resume p99.9 | 11.6 s | 1.09 s |
| `dials-in-a-hand-over` | New connections' first reply, p99 | 2.3 to 3.2 s | 0.2 s and two round trips |
| `kill-one-address` | The same | 2.2 to 2.4 s | |
| `storm` | p99 of 60,000 at once | 1.9 to 2.4 s | 1.5 s |

A temporary log gave each new connection's opening, acceptance and turn, and at each look the connection that held it back and why: unread, read and not yet durable, or a peer that may have kept input back.
A capture at the terminals then showed the packets of the longest waits.

## Causes and cures
The small runs are `redial` at a scale of 0.125, with 62 addresses, a listen queue of 512, an outage of 8 s, and two cores of a crowded machine for the gateway. Each is a single run, and repeats differed by up to a factor of two.
So the log's shares, and not those times, showed that a cause had gone.

| Cause | Cure | Small run |
|---|---|---|
| | | 6.6 s |
| A terminal that has left answers its first reply with a RST. The pacer counted only ACKs, so it took nearly all first replies for lost, and kept every window shut for 2 s. New connections wait for the sessions behind those windows. | A RST that follows the reply counts as its ACK. | 5.5 s. The windows had reopened after 0.7 s. |
| A connection that waits 0.2 s for its turn has a late ACK, so its peer has to show that it kept nothing back. A terminal that is catching up answers each reply with its next request, and never sends an empty segment. Each link then took its whole catch-up, or 0.15 to 0.7 s, in place of a round trip. | The ACK leaves alone, a probe follows, and then the reply. The probe's answer comes ahead of the next request, and is exact proof. | 2.5 s, with the next two rows. The usual link took 35 to 50 ms. |
| Every worker had connections of every address, so each surveyed all sessions, and most links crossed workers. | When the daemon sees a crowd from many addresses dial in an outage, it begins the runs before the listeners are back. It also offers at least 16 of an address's connections to one worker. | |
| A step of the turnstile visited every address, and each address took a quarter of the time for its looks. | A step lasts 10 ms at most, and the next goes on from there. All addresses share that quarter. | |
| A worker accepted 32 connections in a turn, and turns took 50 to 100 ms. Connections stayed in the kernel's queue for up to 1.5 s, and held other workers' back. | A long turn accepts up to 256. | 2.7 s. The queue was empty 0.6 s sooner. |
| A peer without options gets [its last byte's ACK late](bugs/K22-lwip-aborts-on-lost-update.md). A probe before that shows nothing, but Linux then answers no other for 0.5 s, and answers do not count for 1 s after it. One such terminal held its address for 1.9 s. | No probe leaves for 0.2 s while that byte is kept. | In a hand-over at a scale of 0.25, such a wait fell to 0.65 s, and the p99 from 2.0 to 1.1 s. |

## At full size
These are from the quiet machine, with 16 cores for the gateway, and shorter runs than the scenarios' files have. The second figure of each pair had the log on. No session was lost in them.

| Scenario | Before | After | Target |
|---|---|---|---|
| `redial` | 11.6 s | 5.1 and 6.2 s | 1.09 s |
| `dials-in-a-hand-over`, the upgrade | 2.3 to 3.2 s | 1.2 and 2.3 s | 0.22 s |
| The same, the kill | 2.3 to 3.2 s | 2.8 and 3.3 s | 0.22 s |
| `kill-one-address` | 2.2 to 2.4 s | 2.8 and 2.6 s | |
| `storm` | 1.9 to 2.4 s | 2.0 and 2.1 s | 1.5 s |

**Only `redial` gained clearly, and no target is met.** In `kill-one-address` the standing sessions resumed in 0.65 and 0.82 s, against 0.39 and 0.53 s in an earlier series. Other changes lie between the two, and the cause was not sought.
[Short turns](experiments/short-turns/README.md) were tried next, and gained nothing.

**`redial-tls` did not clear, because the drill's own terminals fall behind.** One run, which ended 15 s after the return, counted 4,034 sessions as lost, and 20,419 of 22,539 waiting terminals had had no reply. The workers' turns stayed at 30 to 50 ms.
At a scale of 0.1 it failed likewise, with every lost session unfinished and none reset. A capture there showed the gateway answering each flight within 65 ms, and the terminals taking 1.1 to 1.5 s for each of theirs, even from SYN-ACK to hello. With a patience of 3 s they then give up on themselves.
So this scenario says nothing of the gateway until its terminals are cheaper, and the target is unmeasured. At a scale of 0.03, with one worker, none was lost and the resume p99.9 was 4.0 s.

## What stands in the way
**In `redial`, the first chains outlast the terminals' patience.** The stored sessions were through after 0.9 s. The eight connections that each address had left in the listen queue then took until 1.5 to 2 s, at about 0.1 s a link. By then every terminal had given up once more, which left 60 further links at each address.
The catch-up of 540,000 requests fills the cores meanwhile, so turns take 30 ms on average and up to 140 ms, and a link takes two or three of them and a round trip.

Two cures remain, and neither was built.

- **Listen together.** Under the pacer, a worker listens only after its waiting sessions' splices, between 0.3 and 0.5 s. Those that come first take all new connections meanwhile. So the busiest worker had queues for 400 to 500 of the 500 addresses despite the runs, and 60 to 80% of the waiting was for another worker's unread connection.
- **Store a waiting connection's input, and acknowledge it, before its turn.** No ACK would then be late, all peers of a chain would show their buffers at once, and a worker's chain would need one batch. But the store would have to remember that a session still awaits its turn, and after a reboot nothing could order it against other stores. 0.6.0 would not honour that note either.

**A terminal without timestamps takes 0.6 s to show an empty buffer,** unless a reply carries our whole ACK. It has to answer two probes, and Linux answers one in 0.5 s. In `dials-in-a-hand-over`, 250 such terminals share each address, so any stall of 0.2 s costs that much.
Those were the longest waits in both faults. The switch's own p99 is 0.25 s with no fault, so new late ACKs keep coming. A probe with a garbage byte would escape Linux's limit, but would put a wrong byte on the wire.

**At one address, new connections wait for the uploads.** In `kill-one-address`, three quarters of the waiting was for sessions whose input had come and was still to be read, mostly uploads and concentrators, and the rest for their peers' buffers. That lasted until 2 to 2.4 s.
TCP cannot show which of those bytes were written before the connection opened.

**The storm is short of cores.** Accepting 60,000 connections took 1.2 s, at about 260 µs each, of which surveys had a quarter. Nearly all of the waiting in that time was for a connection that another worker had yet to accept or read. The chains then took 0.8 s, mostly for other workers' syncs.

## Wrong guesses
- The round trip for each link was taken to be the main cost. It was the third, behind the pacer and the catch-up.
- The splices of the sessions that terminals have left were taken for the second cost. They are over after 0.5 s, and all workers do them at once. Early replies would save most of that, but they are off under the pacer on a link that is not known to be wide.
- Accepting 256 in every turn [had been slower](listen-queue.md#results). The turnstile's looks had no common limit then.

## The record of order
`tests/finds/ledger/load.py terminals=900 seconds=20 longest=6 nat=30 drain=20` ran on ten fresh seeds, two at a time on four cores that other work shared, with the short turns built in, and with no time of doubt: 126428, 130775, 209506, 423781, 472800, 505373, 548423, 559870, 569949 and 583350.
In 1,594 cases a redial met waiting input, and none overtook it, marked or not. Four reversals passed a payment that the path had lost while the link was lossy or cut, which [no release can prevent](bugs/CF2-lost-segment-lets-a-reversal-pass.md).

Eight seeds had no breach. Seed 126428 reset the issuer's link twice, and left [rows of undelivered output](three-seeds-of-the-ledger.md), to judge by that schedule. Seed 583350 had two rows 9 s late and two uploads that waited 3 and 4 s, which were not traced.

`engine-simulation --senders` runs the new turnstile. Beyond the gate's 1,000 seeds it fails on about one in 2,000, as it did before these changes. Seeds 1527 and 5909 have a needless mark on a time-out.
In seed 3422 a connection passes an unread one's peer that is no longer asked. The product marks that, as [the manual](../docs/order.md#when-a-wait-ends-unfinished) says, but the simulation's wire has no such mark.
