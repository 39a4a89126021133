# Recovery over a narrow link

## The problem

On [separate machines](separate-machines.md), recovery overflowed the link: resume took up to 37 s, and
six keep-alive sessions were lost. Nobody had taken a capture.

I gave the drill a bottleneck and wrote `bench/scenarios/narrow-link.toml`, which is that run at a
tenth of the size: 6,000 sessions, a 30 ms round trip, 5,000 packets a second each way and a queue of
200. Steady traffic takes 3,570 in and 2,520 out. The gateway is killed for 4 s, for 20 s, for 14 s with
a 3 s partition around its return, and then together with the table. It is harsher than the real run,
because 6,000 sessions are spliced in a tenth of a second.

`experiments/pacing/trace.patch` makes the delay line log every segment and its fate, and
`read_trace.py` reads the log. All runs were on Linux 7.3 and 32 shared cores, at a load average of 20
to 50. On the narrow link the drill's timers were late by 0.3 to 35 ms at p99.

## What the captures showed

**The link was idle between bursts.** In the first second after the 20 s outage, 3,020 waiting sessions
were sent 38,000 packets: 4,500 with new data, 5,500 retransmissions, 17,800 bare ACKs and 10,200
probes. The queue dropped 33,100. But the tail came later, when there was room. Stragglers waited for:

| Timer | Why |
|---|---|
| **Our own socket's retransmission** | All were spliced together, so all retransmitted at 0.3, 0.7, 1.6, 3.2, 6.6 s and so on. Each round got about one queue's worth through, and the same sessions came last each time. This made the tail of 30 to 98 s. |
| The daemon's sweep | It woke every waiting session twice a second, in the table's order, on top of the ticker's own bursts. One session lost nine wake-ups in a row. |
| The peer's backed-off retransmission | A wake-up is an ACK and a probe. When only the probe got through, its answer ended the waking, and the peer waited 13 to 45 s. The same happened when the ACKs for its next input were lost. |
| The peer's timer, inflated | Only the first ACK moved the timestamp echo past the outage. A repeat carried the stale echo, which the peer takes for a round trip. And the first left a sixteenth of the wait, up to 0.9 s. |
| The peer's ordinary back-off | A request sent into a partition is next tried about 0.3, 0.8, 1.9, 4.2 and 8.5 s later. We have never seen it, so there is nothing to acknowledge. |

Idle sessions that had not spoken during the outage were already sent nothing. I had expected the peers'
timers to be the main cause, and the volume of wake-ups the main fault. It was our sockets, and the
lack of scatter.

## Options

Each row adds to the one above. The figures are the worst session's resume time in seconds, from one run
or from each of two. Differences of a few seconds in the last columns are noise.

| | 4 s | 20 s | Partition | Lost | Dropped outbound |
|---|---|---|---|---|---|
| Before | 31, 91 | 63, 63 | 49, 36 | 2, 3 | 249,000, 261,000 |
| A. Each session has its own random gaps, growing by half; the sweep sends nothing | 96 | 69 | 49 | 4 | 122,000 |
| B. A retransmission waits for an answered probe; waking lasts until output is acknowledged; repeats move the echo | 4.1 | 37 | 21 | 3 | 116,000 |
| C. With output unacknowledged, the wake-up is the probe alone | 5.3 | 46 | 26 | 1 | 93,000 |
| D. A reopening needs four answers, or the echo of its timestamp | 3.5 | 5.6 | 55 | 3 | 95,000 |
| (D with gaps that double: not kept) | 3.4 | 8.3 | 23 | 8 | 72,000 |
| F. Gaps stay short for keep-alive peers; a smaller margin on the echo | 3.7, 3.7 | 24, 25 | 9.8, 17 | 0, 1 | 102,000, 99,000 |
| G. New input no longer ends the waking after a reopening; sightings expire | 2.8, 3.9 | 5.0, 4.8 | 17, 17 | 4, 2 | 131,000, 128,000 |
| H. Frequent keep-alives are answered in advance for 20 s | 3.5, 3.7 | 7.0, 5.7 | 8.4, 17 | 0, 1 | 132,000, 133,000 |

From D on the scenario is 8 s longer, and other work changed how rebuilt sessions are probed at A and
again at G, so the drops compare only roughly. In B and D one lost session was the drill's
fault: a connection opened just before the table went. The drill now waits for every ticket.

**A alone gained no time**, because the replies still went in step.

**B is the fix.** The filter cannot queue a packet or set a socket's timer. But if it drops a
retransmission with a real drop, and not the silent one that it uses elsewhere, Linux takes that for local
congestion. It does not back off, tries again in 500 ms, and tries at once when any ACK arrives. So while a
probe is unanswered the filter refuses retransmissions, and the answer sets one off. That puts replies on
the daemon's scattered schedule, and sends them only down a path that has just worked. The refusal lasts
4 s at most, in case the daemon dies or the peer ignores probes.

**D is a guess where the peer gives no evidence.** Linux does not record the timestamp of a segment
whose SEQ is ahead, and ours is for any peer whose window had to be
[shut firmly](closing-the-window.md). Those peers, and any without timestamps, get the wake-up until
they have answered four times.

**H.** The backlog keeps the link full for 10 s and more, with 5 to 15% loss inbound. Three keep-alives
lost in a row then ended sessions that had long been resumed. Any ACK resets the peer's count, and needs
only one direction. It goes only to peers whose last two probes were at most 5 s apart.

Tripling the later gaps of rebuilt sessions cut that case's drops from 87,000 to 56,000 and its worst
time from 16 to 12 s, in one run each. I left it out: it would slow every rebuild that meets a loss.

**Not built: a budget of packets a second**, fixed or adaptive. A fixed one is wrong for most links. An
adaptive one has no signal until the first burst is over, and cannot tell a full link from dead peers,
so the dead would use up the budget of the living. Gaps that grow for each session alone need no
setting, and shrink the total until it fits. The price is that the first wake-up and reply still go
unpaced, and overflow the queue for about a second.

## A hole that this uncovered

With sparser probes, seed 19899 of the simulation let a store that was one byte stale pass as current.
Two keep-alives 4 s apart, with every probe between them lost, counted as two sightings. That was always
possible, given more losses. A sighting now lapses after 1.9 s, and one that comes late restarts the
probing. Keep-alives a second apart can still pass in this way.

## Result

Three runs before and after, and two of each rival. The worst session's resume time in seconds:

| | 4 s | 20 s | Partition | Table lost too | Sessions lost |
|---|---|---|---|---|---|
| Before | 98, 64, 35 | 71, 71, 72 | 48, 45, 45 | 38, 33, 36 | 7, 10, 6 |
| **After** | 3.1, 2.7, 2.9 | 4.9, 5.0, 4.6 | 15, 9.5, 9.3 | 36, 37, 31 | 0, 1, 0 |
| `keeper`, which has no table | 4.1, 4.1 | 8.4, 16 | 37, 34 | 19, 16 | 29, 128 |
| `plain` | 97, 98 | 69, 73 | 36, 39 | 18, 20 | All; 500 to 2,000 never resumed at each fault |

Times near the end of the run were cut short for the slow systems, since the bottleneck is then lifted.

The main job on the drill's wide links, in three alternating runs. The machine was overloaded, with the
drill's timers 24 to 418 ms late, so this shows only that nothing got much worse. Resume p99.9:

| | No outage | 4 s | Table lost too |
|---|---|---|---|
| Before | 1.1, 1.0, 2.2 | 1.1, 2.3, 2.7 | 8.0, 9.6, 8.7 |
| After | 0.9, 0.8, 1.2 | 1.2, 1.6, 1.8 | 6.8, 7.1, 9.3 |

## A rebuild on that link

Three of eight runs still lost a keep-alive session, all after the lost table. A capture of the 17 s after
the gateway's return showed 144,000 empty segments for 6,000 sessions, up to 21,000 a second, and 89,000
drops. Only 700 sessions were waiting. The others each needed a probe, a zero window and two glimpses, and
repeated whatever was lost, so the link stayed full for 11 s. Inbound there was room.

| Option | Result |
|---|---|
| Probe no idle session | Not built. Only its answer tells an idle peer from one on its last retry, which needs a zero window at once. |
| A fixed delay for all idle sessions | Not built. On a wide link it would hold up peers that a lost table had shut, for nothing. |
| An idle session steps aside after an unanswered glimpse | Drops fell from 81,000 to 56,000 in a short run. But a queue passes the opening and drops the closing, and the peer would be left like that. |
| **It steps aside after a late first answer or an unanswered plain probe** | Kept. The link is full for about 4.5 s. |
| **And the late first answer gets a zero window** | Kept. No loss in six short runs, against three sessions in one of six with silence (`experiments/pacing/ignore-late-words.patch`), though those three died of the daemon's missed notice, below. It costs a packet for each idle session and shuts its window, so silence won at first. Then a soak lost two keep-alive peers within a second of the return from a 7 s reboot. That was not reproduced or captured, but silence can do it: such a peer has no probe left, and only an ACK resets its count. |

A session that stands aside is woken by a word from either end, and otherwise has a turn 9 to 28 s after
its splice. Most busy ones are proved by their own next request before that, at no cost. A peer that has sent
a keep-alive is acknowledged every 200 to 400 ms, in the quiet time too, and for four answers after the proof.

Three faults of the first version, none of which the first nine runs showed:

- A late first word counted as a sighting, though no probe followed. Two keep-alives could then prove a
  store one byte stale, and a fresh seed (500025308) did.
- The proof ended the ACKs for a keep-alive peer that had had only the probe. Two died so in one run.
- A session could step aside just after its waking had been restarted. The next restart looked like no change,
  and the daemon got no notice. One run lost nine sessions, most likely to that.

Twelve runs before and twelve after, with late first answers still ignored, at a load average of 30 to 55. Medians, with the range:

| | Before | After |
|---|---|---|
| Keep-alive sessions lost | 17, in six runs | 1 |
| Other sessions lost, or unanswered at the end | 2 | 3 |
| Dropped outbound, whole run | 114,000 (90,000 to 126,000) | 74,000 (70,000 to 79,000) |
| Median resume of `card`, s | 3.4 (1.4 to 4.3) | 2.6 (1.9 to 3.1) |
| Worst resume of `card`, s | 13 (8.3 to 23) | 13 (5.8 to 25) |
| Worst resume, s | 33 (19 to 37) | 34 (27 to 38) |
| The outage itself, s | 3.2 (1.1 to 7.7) | 3.7 (2.3 to 8.0) |

Dropping the table took seconds on that machine, so most keep-alive peers had missed one probe or two before
the gateway was back. The one that died had missed two, and was proved before we knew that it sent any.

**The worst resume did not move**, and I had expected the probes to be its cause. The captures show `legacy`
peers whose request was lost just after the partition, with their timer still at 15 s. The retry falls
into the time without a table, or into the quiet time, and the next comes 30 s later. `keeper` takes the
first. Keeping input from the quiet time would have saved three of the five in one run, but not the worst.

## What is left

- **The required 1 s is missed on this link.** The first replies alone take over a second of its spare
  capacity, and resumed sessions send their backlog at once.
- **A rebuild can still cost a keep-alive peer** that has one probe left. And with 800 such peers, not 200, their
  own ACKs fill the link.
- An `impatient` peer dies in about one run of six, before any table is lost. In the two that I captured, the
  link dropped every copy of a request on its way in.
- An idle peer is not told of its room when it is proved, so its next request may wait for one window probe.
- A peer without timestamps keeps its backed-off timer until its next clean round trip. If our ACK for its
  next segment is lost, that is now repeated. If the segment itself is lost, we can do nothing: Linux does
  not retransmit a lone segment on duplicate ACKs.
- After a long blackout the next wake-up may be 4 s away, where the sweep took half a second. Replies used to
  wait longer than that for their socket's timer.
- All the drill's terminals share one kernel, whose timer wheel fires their retransmissions in batches.
  Some inbound loss here is due to that.
