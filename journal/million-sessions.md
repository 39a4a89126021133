# Resuming a million sessions

## The problem

`bench/scenarios/million.toml` has 1,000,000 sessions on 64 workers and 16 cores. After an outage of 4 s,
128,000 of them are waiting. Their p99.9 was 17.5 s, against 12 s for 0.2.0 and a goal of 2 s.

The figures are from a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. Each is one run.
`experiments/failover/course.py` printed them, and `idle-splices.patch` there has the probes and the designs that lost.

## The rig

One run counted 229,554 sessions as lost, and its delay line had dropped 9 million packets. At the end every session makes a
last request and closes, 50,000 a second, and the run allowed 30 s for that. At half the rate and with 100 s, two runs dropped
no packet and lost no session. All namespaces also shared one hash table of 524,288 buckets among two million sockets, so
a large namespace now has its own. We did not time that alone.

## A wrong guess

The first run's 7.6 s was just what the pacer's least rate allows, so I blamed probes that a busy host delays. But a
trace showed a rate of 3 million a second and an empty queue.

## Where the time goes

| Seconds from a worker's start | Quickest | Median | Slowest | Its CPU time by then |
|---|---|---|---|---|
| All are judged | 0.19 | 1.00 | 1.77 | 0.15 to 0.22 |
| Those that wait are spliced | 0.52 | 2.26 | 5.73 | 0.38 to 0.51 |
| All are spliced | 1.70 | 6.42 | 9.53 | 1.25 to 1.88 |

**Every worker needs the same CPU time, but one gets most of a core and another a twelfth.** The quick ones then
spend seconds on idle sessions, while the slow ones have terminals waiting. With perfect sharing, 64 times 0.42 s on 16
cores is 1.7 s, so the goal is about the floor at today's cost.

That cost has no single cause. Under `perf` on a busy machine, an idle session's resume took 32 µs in `connect`, 29 in the
library, 13 in calls to the filter, 8 in `socket`, 8 in options and `bind`, and 7 in the daemon. Asking the filter who waits
took 4 µs a session although judging had just asked, so only those that judging found waiting are asked again, for their order.

## Keeping idle splices out of the way

| Idle splices | `card`, median | `card`, p99.9 | The last worker ends, about |
|---|---|---|---|
| Follow after 30 ms, as before | 2.05, 2.36 | 6.0, 6.2 | 9.5 |
| Rest for four times each step's wait for a core | 1.75 | 5.7 | 13.7 |
| The same, with the pacer off | 2.05 | 4.0 | 12.2 |
| Pause for as long as the worker has taken so far | 1.36 | 5.4 | 10.9 |
| **Wait until no other worker has waiting sessions** | 1.65, 2.13 | 3.5, 5.1 | 11 to 12 |

A worker cannot tell from its own times that another is behind, so the supervisor shares one flag for each. The wait ends after four
times the worker's own time, so a sibling that is stuck costs little. The run of 5.1 s was on a busy host. On the main job, with
a core for each worker, the flag shows no gain: 0.37 s (0.54 at worst) against 0.48 (0.55), in three runs each, in turn.

A cold start used to accept only after its last splice, and a connection that had never been stored then waited 12.5 s. It now accepts once
the waiting sessions are spliced.

## What is left

**The goal is missed.** The slowest worker still decides the figure, and only cheaper sessions or fewer workers than cores would change that.

One of the last two runs still had a session of the `churn` class that waited 13.8 s, which is then the p99.9 of the worst class. In the
other that class took 3.2 s. We have not traced it. The daemon offers all 850,000 sessions that have never spoken to their
owners, and drops offers that do not fit the socket, so our guess is that this one's offer was lost among them.

A peer that first speaks during the idle splices may wait for seconds, and the resume time does not count it.

With 250,000 sessions, p99.9 was 0.80 s against 0.2.0's 1.64 on a busy host, and the median worker had spliced all after 1.72 s against 1.44.
The drill's `all_spliced_s` was 4.2 s against 2.6, because it also includes the time that `holdfast status` takes.

## With the shortlist and the seal

`bench/scenarios/million-settled.toml` kills the gateway for 4 s, when the opening is long over. These are all of its runs on the same kind of machine, with 16 cores for the gateway. Those of 1b133be9 had `duration_s = 50`.
The last column repeats the one before it, to tell the host's share from that of the number of workers. Times are in seconds, and a phase gives the median and the last worker.

| | dc15c0ed, 64 workers | 1b133be9, 64 workers | 1b133be9, 56 workers | The same again |
|---|---|---|---|---|
| Processor time taken by the host | Not noted | 83 | **1,158** | 43 |
| **Sessions lost** | 0 | 0 | **16,221** | 0 |
| Packets dropped by the drill | Not noted | 0 | 14.9 million | 0 |
| A request before the fault, p50 / p99 | 0.30 / 12 | 0.39 / 13.0 | 0.12 / 6.0 | 0.29 / 11.9 |
| The same, p99 of `card` | 6.5 | 7.5 | 1.9 | 5.8 |
| Requests a second, and busy cores | 91,000; 12.8 | 86,000; 12.1 | 89,000; 12.6 | 93,000; 12.9 |
| Sessions waiting | 131,423 | 130,766 | 135,925 | 131,427 |
| **Resume p99.9**, always of `churn` | **20.0** | **21.3** | **48.5** | **17.8** |
| The same, of `card-far` | 6.7 | 8.3 | 6.4 | 3.7 |
| Second reply p99 | 4.6 | 4.9 | 14.4 | 6.9 |
| Backlog p99 | 10.9 | 8.1 | 24.6 | 11.0 |
| Worker started | 0.94 / 2.49 | 0.43 / 1.55 | 0.09 / 0.13 | 0.09 / 0.17 |
| Loaded | 1.21 / 3.86 | 0.65 / 2.36 | 0.33 / 0.65 | 0.34 / 0.67 |
| Judged | 1.77 / 5.02 | 0.86 / 3.08 | 0.66 / 2.16 | 0.65 / 1.67 |
| First commit | 1.94 / 5.30 | 1.09 / 4.00 | 0.87 / 2.87 | 0.83 / 2.39 |
| Waiting sessions served | 3.69 / 6.09 | 1.99 / 4.80 | 2.15 / 3.68 | 1.93 / 2.84 |
| All spliced | 10.9 / 15.5 | 10.1 / 14.1 | 13.4 / 19.6 | 9.3 / 13.7 |

**The goal of 2 s is missed, and the host is overloaded before any fault.** In the first run the stores wrote 698 MB/s and logged that their disk held them back. Each run of 1b133be9 also reported its longest wait as a problem.

**The starved run lost sessions.** Of `more-idle`, 15,638 failed, and the example that we kept had timed out. Another 579 of `keepalive` and `impatient` gave up, and 4 were left hanging. The drill charged them to promise 3, and all but those that gave up to promise 4 as well.
It found no wrong byte and no early acknowledgment. Its own dropped packets may explain the losses, as in [the earlier run](#the-rig), but that was not shown.

Three things stand in the way.

- New connections decide the figure. In the three runs without a loss, they waited until 4 to 7 s after the last worker had logged its last splice. That was not traced.
- With 64 workers the last one starts after 1.6 to 2.5 s, and with 56 after 0.2 s. We do not know why. With 56, the last worker has served its waiting sessions 2 s sooner.
- Even then the last worker makes its first commit at 2.4 s, three times as late as the median one. We presume that the workers that are ahead take its core.
