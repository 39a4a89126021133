# Resume time on a wide link

## The problem

The target is a p99.9 of 0.5 s in every class. We had 0.35 s with no outage, when only 4,000 of
60,000 sessions wait, and 0.7 to 0.8 s after 14 s. The PostgreSQL gateway took 1.2 s, where 1 s is
required.

The tables come from a 32-core AMD EPYC virtual machine with Linux 6.18 that ran nothing else, on a
shared host. Variants ran alternately, with fresh seeds and every byte checked, and no run lost a
session. Profiles and traces come from a like machine with Linux 7.3 under other load, so their
shares are worth more than their times.

```sh
d=journal/experiments/resume-time
$d/summary.py $d/all-cores.toml $d/four-cores.toml
tests/harness/run -s $d/test_postgres.py
```

## Where the time goes

One worker of 16 has 3,750 sessions, of which 2,100 are waiting after 14 s.

| From the exec | Takes |
|---|---|
| Exec, owner, reading the store, making the links | 20 to 45 ms |
| Asking the filter who is waiting | 9 ms |
| Each 256 splices | 11 to 20 ms |
| Their carried input through the handler | 1 to 2 ms |
| The sync | hidden behind the next splices |
| Their commits and replies, with the next hop's share of the packets | 7 to 14 ms |

| CPU for one splice, before the changes | µs |
|---|---|
| `connect`, of which 5 were the interrupt to another core | 21 |
| `socket`, its options, and handing it to the daemon | 13 |
| The daemon's marking, on its own threads | about 8 |
| `bind` | 3 |
| The calls `arm`, `settle` and `fetch` | 2, 2 and 4 |
| Adding it to epoll | 4 |

`socket`, `bind`, `connect` and epoll are the kernel's floor, about 30 µs of the 60. Removing all the
rest would save a worker only 60 ms. So we changed the order of the work.

## What was wrong

**The SYN-ACK queued on another core.** Receive steering treated it as any incoming packet. With
four receiving cores, a `resume` call slept 4 ms on average for it. In three recoveries some 230 splices
outlasted the 20 ms of patience, and went to the back of the line. Steering skips a packet whose hash
is zero, so the filter now clears it. The next run had no retry.

**Input queued behind the splices.** Each new socket raises an epoll event. A turn added 256 sockets
and took 256 events, so the queue never shortened. The slowest classes were those that need a second
exchange: `nagle`, whose request waits for the ACK of its first bytes, `upload`, and `keepalive`,
which had been told a zero window. A turn now takes all events.

**The answered crowded out the unanswered.** A terminal that has its reply sends its whole backlog,
and the load goes to seven times the usual. We built two cures.

- *At once* (`all-waiting-at-once.patch`): splice every waiting session before serving any.
- *First replies*: go on in steps of 256, but put off any session that has been answered. Pause for
  30 ms after the last waiting one, and lift the rule a little later, or after 0.5 s at most.

Resume p99.9 of the worst class in seconds, as the median and range. Both cures include the two
fixes above. The first two columns have six runs, and the last has three.

| Outage, receiving cores | Before | At once | First replies |
|---|---|---|---|
| None, 16 | 0.36 (0.34–0.48) | 0.29 (0.27–0.35) | 0.25 (0.13–0.35) |
| None, 4 | 0.39 (0.30–0.49) | 0.31 (0.27–0.36) | 0.14 (0.14–0.29) |
| 4 s, 4 | 0.62 (0.55–0.66) | 0.54 (0.50–0.57) | 0.50 (0.39–0.52) |
| 14 s, 16 | 0.81 (0.69–0.87) | 0.75 (0.64–0.84) | 0.61 (0.52–0.62) |
| The same, `card` p99.9 | 0.66 (0.52–0.74) | 0.51 (0.47–0.55) | 0.42 (0.42–0.42) |
| The same, `card` median | 0.23 | 0.32 | 0.18 |
| The same, all spliced | 0.82 | 0.59 | 0.77 |

I expected *at once* to give about 0.25 s after 14 s. It leaves the terminals idle and then answers all
together, so every second exchange meets everyone's backlog, and it makes the median worse. *First
replies* is kept. Its price is that a session's second request may wait up to 0.5 s, long enough for
its peer to retransmit. A first version, with a fixed 30 ms of priority after the last splice, gave
0.61 and 0.71 s after 14 s, and 1.00 s in a run in which the host took much of the CPU.
The longer priority is not a proven gain over that.

That still missed 0.5 s after 14 s, in the classes that need two exchanges, and narrowly after 4 s.
And with no outage, a single class sometimes took 0.25 to 0.35 s while the rest took 0.13 s.

## Following the slowest sessions

`trace.patch` stamps every splice, read, write and sync in the gateway, every packet as the delay line
takes it, and every call of the terminals, on one clock.

```sh
git apply $d/trace.patch && make product
$d/trace.py record /dev/shm/trace $d/long-outage.toml
$d/trace.py cores,workers,hops,slowest /dev/shm/trace
```

Nine recoveries after 14 s, in ms, as the median and range. The hops are means over the slowest 1% of
the class.

| Hop | `card` | `nagle` |
|---|---|---|
| Exec to splice | 283 (259–347) | 259 (206–332) |
| Until the rest of the request passes the router: a sync, and our ACK's way out | | 112 (36–201) |
| Until the worker reads it | 1 (1–2) | 34 (12–76) |
| Until the reply is written: a sync, and the turns around it | 29 (26–53) | 65 (10–148) |
| **Until the delay line takes the reply** | 79 (0–207) | 60 (0–164) |
| Until the terminal has it | 0 (0–1) | 0 (0–7) |
| The slowest session in all | 443 (379–737) | 622 (392–752) |

**The last sessions met a queue in the drill's router, and some met it twice.** A waiting session is
sent three packets: the reopening, the ACK and the reply. The gateway sends over 400,000 a second, and
the delay line's eight threads carry 200,000 to 400,000 outward, depending on the host. A thread takes
64 packets from each of twelve classes for each 64 from the router, so the backlog coming in never
waits, and the replies do. The rig's cores were then 11 of 16 busy, and the gateway's 15 or 16. In the
three runs for which we printed the counters, no receive backlog passed 150 packets or dropped one.

**And a second exchange began at the worst time.** It came when its worker had gone on to the idle
sessions, so each of its steps waited for 256 splices, and when faster workers had let their backlog in.

To check the first cause, `thread-each-way.patch` gives each direction threads of its own. The wait at
the router fell to 1 to 4 ms for `card`. But the backlog then reached the gateway sooner, the last
splices came some 100 ms later, and `nagle` took 0.55, 0.64 and 0.60 s against 0.67, 0.75 and 0.62 s.
A faster link moves the queue and does not meet the target, so the rig stays as it was.

**With no outage it was not a retransmission**, as I had guessed. In 18 recoveries four sessions came
last at 0.22 to 0.35 s, and each had simply been spliced late, among the idle. Three were slow readers:
all that we had sent was acknowledged, so the filter saw nobody waiting, but the store held more. The
worker now tells it where the stored output ends. The fourth's request reached the router only after
the worker had asked who was waiting.

## The order among the waiting

A second exchange is free if it overlaps the others' splices. Only the handler knows whether a request
is whole, and it sees the input only after the splice. But the filter knows how much has arrived, and
the less there is, the likelier the rest is being kept back. So the waiting are sorted by that, with
those that have sent a windowful at the front too. A wrong guess costs nothing: someone has to be first.

Three runs each after 14 s, in turn, in seconds:

| | Resume p99.9 | All spliced | Throughput at 90% |
|---|---|---|---|
| By recent activity, as before | 0.65, 0.73, 0.68 | 0.89, 0.71, 0.76 | 0.5, 0.6, 0.5 |
| By the input that waits | 0.46, 0.48, 0.46 | 0.65, 0.66, 0.77 | 0.5, 0.6, 0.5 |
| **That, with a longer priority** | 0.41, 0.41, 0.41 | 0.59, 0.53, 0.53 | 0.6, 0.6, 0.6 |
| That, without the pause (`no-pause.patch`) | 0.44, 0.43, 0.49 | 0.57, 0.56, 0.56 | 0.6, 0.6, 0.6 |
| That, in steps of 512 | 0.45, 0.42, 0.44 | 0.54, 0.49, 0.53 | 0.5, 0.5, 0.5 |

The priority of first replies used to outlast the waiting sessions' splices by a third of their time,
and now does by the whole, within the same 0.5 s. That keeps a fast worker's backlog away from a slow
worker's last replies, with nothing shared between them, and the idle sessions are spliced in the lull.
Three traced runs of that row gave 0.44 s each, so the last three rows are hard to tell apart.

The main job's faults, closer together, on the commits before and after, in turn. Resume p99.9:

| | Before | After |
|---|---|---|
| No outage | 0.14, 0.13, 0.35 | 0.13, 0.14, 0.13 |
| 4 s | 0.43, 0.59, 0.43 | 0.34, 0.36, 0.37 |
| 14 s | 0.60, 0.66, 0.58 | 0.39, 0.41, 0.39 |
| 20 s | 0.55, 0.63, 0.69 | 0.64, 0.39, 0.43 |
| One worker killed | 0.23, 0.28, 0.31 | 0.36, 0.18, 0.25 |
| Upgrade | 0.36, 0.42, 0.51 | 0.55, 0.31, 0.35 |

In the first run after the change the virtual cores waited 124 s for the host's, against 18 to 51 s
in the others, and it missed 0.5 s twice. The slowest classes now need one exchange, over the longest
round trip. What is left is 40 ms to start, 0.25 s in which the gateway's cores are full of splices
and replies, and the wait at the router. The price is 0.1 s more until throughput is back.

With 250,000 sessions, p99.9 after 4 s went from 0.84, 1.31 and 0.91 s to 0.64, 0.86 and 0.70 s. With no
outage it stayed at about 0.35 s, and throughput came back at 0.65 s in place of 0.4. One run of each
had a worst session of 1.5 to 1.6 s, which we did not trace.

On the [narrow link](pacing.md), in six runs each on a busy machine, the times were alike. But two runs
lost impatient sessions some 15 s after the partition, and none had before. So we ran that fault alone
with eleven times the share of impatient peers: the old order lost two sessions in eight runs, and the
new one none in seven. Three more runs, one of them of the old order, gave no result within 75 s.

**An upgrade's stall** is mostly requests that arrive during the splices, and wait until the worker next
asks who is waiting. It asks when half the rest is done. In ten upgrades each (`upgrades.toml`) on a busy
machine, p99.9 was 0.47 s (0.29–0.61) so, 0.30 (0.26–0.73) asking after each quarter, and 0.32 (0.28–0.57) after each
eighth. Five on the same machine when quiet gave 0.31 (0.28–0.34) unchanged, so the load explains as much as the rule.

**Left as it is:** a connection that the dead gateway had accepted but not stored is handed over only
when its worker has presented every ticket, which after a long outage is at about 0.5 s. In a class of
a few hundred, that one session is the p99.9. It fits `churn` taking 0.57 s in one trace.

Not built:

- *A zero window for the answered*, which would keep their backlog off the link too. It takes one more
  packet to each, and outward packets are what is short.
- *The ACK on the reply*, which would save one packet in three. The window would stand open at the old
  ACK until the reply is written, and a peer that has used up its retries gives up on that.

## The recovery of 2.37 s

It went with [the bind meter](bind-cost.md) tripping. We forced a trip after 256 binds, with four
receiving cores, on a loaded machine. The daemon's CPU for a splice tripled, each batch waited for it
once more, and the three recoveries took 0.71, 0.71 and 1.42 s against 0.49, 0.42 and 0.83 s. So a
trip adds 45 to 70%, but 2.37 s itself was not reproduced. In 48 workers' recoveries at
most 2% of the first 512 binds were slow, and 0.5% of the first 3,500: the old threshold was 3%, and
the present one is 25%. With it, the case that the meter is for takes 62 µs a session at 64,000.

## The PostgreSQL gateway

We had blamed the database. A profile showed as much CPU in the gateway's threads as in the backends,
and each thread and its backend took turns. During a recovery a thread now confirms the last batch
and splices the next while the present one commits. It also resumes waiting terminals first.

| p99.9 in seconds | After 1 s, 13,000 payments | After 10 s, 90,000 |
|---|---|---|
| Before, six runs | 0.44 (0.43–0.48) | 1.19 (1.10–1.23) |
| Overlap, 256 at a time | 0.33 (0.33–0.39) | 1.01 (0.98–1.05) |
| That, cheaper statements, 128 at a time | 0.37 (0.34–0.38) | 1.03 (0.98–1.04) |

The cheaper statements are an UPDATE in place of ON CONFLICT, which saved about 15% on its own, LZ4
for the links' large snapshots, and no join in loading. They and the smaller step lowered the median
reply from 0.71 to 0.66 s, and left the p99.9 where it was. I had expected 0.9 s from a trial in
which the second and third 10 s outage of each run gave 0.88 to 1.00 s, with steps of 128 and 384. The
first gave 0.95 and 1.02 s, and 1.57 s while the host was busy. The trial had confounded the step with
the order.

**So the required 1 s is still missed by up to 0.04 s**, in two runs of three, when every terminal
is waiting. Backends, gateway and terminals spend about 18 CPU seconds on that backlog, 7 of them in
PostgreSQL. More threads than 16 were not measured.
