# Failing over to a standby

## The problem

In 0.2.0 a standby only waited for the directory's lock. Then it forked its workers, read the stores
and spliced sessions 256 at a time, as any start does. With 60,000 sessions a busy terminal stalled
for 0.50 s in a crash and 0.34 s in an upgrade. The goals were 0.10 s and 0.08 s, at p99.9 of the worst
class, whose round trip of 30 ms is included.

An earlier prototype had reached 0.125 s and 0.15 s. At a quarter of the size it took 0.081 s, and
each of these was taken out of it in turn.

| Without | Stall, s |
|---|---|
| Splicing a session when its peer speaks | 0.29 |
| A receive buffer as large as the old socket's window | 0.29 |
| `SCHED_IDLE` for the dying process | 0.16 |
| Following the store | 0.11 |
| Sockets made beforehand | 0.074, so they were never built |

That prototype shared a pthread mutex with its predecessor, took the listener with `pidfd_getfd`, and
was first in line at the daemon. Each of those lets a frozen standby harm the active gateway, or needs
a privilege.

## Who may take what

| Option | Verdict |
|---|---|
| Hand sessions over one by one | A callback changes a terminal, its upstream and the records together, so the unit must be the store. |
| The standby takes stores only once it has the directory | One gateway is always active for all stores. But one worker's crash, the commonest kind, would still be a cold start. |
| **Each worker follows one store, and takes it when it is free** | Chosen. The directory only says who opens new stores, and who asks for a store back after a lone crash. |

A release that gives up is not asked to try again while a standby has its store. That makes the last
release, left standing by, an automatic rollback.

The daemon used to activate the first standby in line. With a frozen standby, a restarted worker then
had the lease and could never have the sessions. So the server layer's owner is passive, and asks for
the sessions once it has the lease. `tests/model/succession.pml` fails without that, and without each
of six other parts of the rule. With them it holds in 4.1 million states.

## Learning of the death

| A killed process with 15,000 sockets is noticed after, in ms | Small heap | 4 GiB | 1 GiB core dump |
|---|---|---|---|
| Robust futex | 0.3 | 0.3 | 1,294 |
| POSIX lock | 0.7 | 544 | 1,440 |
| pidfd, `flock`, a pipe, or the connection to the daemon | 193 | 723 | 1,630 |

The futex belongs to the thread that writes, since a killed process's threads end one by one, and only
that one's end shows that no write is under way. With the loop's thread the model loses a batch. Fencing
without waiting for it would be safe, but a write is often under way in one of 16 workers, and that log
would have to be copied.

We use the kernel's robust list directly. A pthread mutex keeps pointers in the shared page, its waiters
must write there, and it cannot be reused while a frozen process has it. Each holder has a word of its
own, since two containers' threads can have the same id.

No futex helps in a core dump. The plan was for the crashing thread to tell the standby, but that misses
a watchdog's signal and any runtime with its own handlers. `/proc/PID/status` says `CoreDumping` for
them all, so the standby reads that as it follows, and the supervisor does too.

The PostgreSQL gateway has no lease, and waited for the daemon to see its connection close. That took
0.55 s longer than an upgrade. Its standby now asks the daemon every 20 ms whether the owner is dying.

## Following

The follower feeds recovery's own replay with each synced batch, and starts a new replay when a
checkpoint completes. It builds no session until the end. Building them as it goes would save about
3 ms, but would read every piece of a large state again at each checkpoint, and need a second way to
apply an entry. Whatever it cannot account for, it leaves to an ordinary recovery.

## The old listener

It draws its share of new connections until the dying process closes it. A standby that held a copy
would do the same while frozen. So the daemon destroys it with `SOCK_DESTROY`, when another owner
listens. The kernel finds a listener only by hashing a peer's port, so the daemon tries ports until the
cookie matches. That also ended the 4 s wait behind a frozen predecessor's listener.

## Where the time went

Figures are from `bench/scenarios/failover.toml` on a 32-core AMD EPYC virtual machine, with the gateway
on 16 cores. Each is the median of three faults in one run, with the worst in brackets. The host was
shared, and busy during the first table. No run lost a session. `experiments/failover/timeline.patch`
has the probes.

The first build followed the store, and asked the filter about all unspliced sessions 48 times over.

| The dying process | Crash, s | Upgrade, s |
|---|---|---|
| Is left alone | 0.26 (0.31) | 0.39 (0.40) |
| Gets nice 10 | 0.26 (0.27) | 0.37 (0.40) |
| Is kept on two processors | 0.20 (0.30) | 0.19 (0.31) |
| Gets `SCHED_IDLE` (`idle-priority.patch`) | 0.21 (0.23) | 0.19 (0.77) |

`SCHED_IDLE` lost although it was as fast: without a privilege it cannot be undone, and on a saturated
host a killed gateway was still there after 10 s. Our first confinement was never undone either, and 16
workers with 1 GiB each then took 9 to 17 s to end on one processor. Now it lasts until the successor has
spliced its sessions. [It has since got `SCHED_IDLE` too](dying-predecessor.md), where that can be undone.

I had expected splices to be the cost. But 63 ms passed before the first one, in work that every session
needs. A profile gave these microseconds for each of a worker's 3,750 sessions.

| Work | Before | What was done |
|---|---|---|
| Rebuilding it from its entries | 2.4 | Most was page faults, so the standby touches a heap beforehand. |
| Making its link | 1.0 | The same. |
| Reading and swapping its version record | 2.4 | The pages are mapped beforehand, and records are prefetched. |
| Asking the filter whether it is held | 1.6 | |
| Asking the filter whether its peer waits | 2.0 | The first question now answers this too. |

A batch that was seen to be synced is no longer written again. Later steps ask about 768 sessions each,
in rotation, so that no reply waits 8 ms for a question about them all. A gateway that stops hands its
stores over 50 ms apart.

| Second build | Crash, s | Upgrade, s |
|---|---|---|
| No confinement, and all stores at once (`all-stores-at-once.patch`) | 0.26 (0.35) | 0.31 (0.41) |
| A killed process is confined, and stores go one by one | 0.123 (0.49) | 0.115 (0.155) |
| A stopping one is confined too; no spare heap | 0.113 (0.125) | 0.100 (0.110) |
| With the spare heap, and 1 GiB more in each process | 0.103 (0.104) | 0.090 (0.107) |

| In that last run, ms from the death or release | Median worker | Slowest in a crash | Slowest in an upgrade |
|---|---|---|---|
| It has the sessions | 4 | 22 | 2 |
| The store is read | 10 | 30 | 10 |
| The links are made | 14 | 31 | 13 |
| All are judged | 33 | 51 | 40 |
| Those that wait are spliced | 41 | 67 | 53 |
| The first replies leave | 51 | 83 | 71 |

The medians are a crash's. An upgrade's are 5 to 9 ms less, and its last batches take 4 ms beforehand.

## In turn with 0.2.0

`bench/figures.py bench/scenarios/failover.toml holdfast OLD/build` repeats this. Each figure is the median of three
runs' medians, with the worst of the nine faults in brackets. The host was very busy: the virtual cores waited
160 s or more for it in each run. No session was lost.

| | Crash, s | Upgrade, s |
|---|---|---|
| 0.2.0 | 0.65 (1.13) | 0.40 (0.87) |
| With a standby that follows | 0.154 (1.50) | 0.196 (0.43) |

The stall of 1.50 s struck several classes, and ended with the first round of splices. That fits a batch that failed once,
since it then waited behind every idle session. We did not see the failure itself. A session now has three tries in its place.

A connection that was accepted and not yet stored is found only by a sweep, if its peer is waiting quietly. Sweeps were put off until
all splices were over, and one such connection stalled for 0.49 s. The sweep now runs as soon as a successor can take what it finds.
In those nine crashes `churn` was never the worst class.

## The PostgreSQL gateway

Its crash still took three times as long as its upgrade once the standby asked the daemon. I suspected the old sockets. But
a log of each step showed that nearly all replies came together, at the end of the recovery. What the predecessor had yet to send to an upstream
[waits until every row is judged](stream-core.md#confirming-one-at-a-time), and the gateway judged each row only as it resumed it. It now calls
`Stream::judge()` for them all first.

| p99.9, s, from `bench/postgres/test_failover_time.py` | Crash | Upgrade | After 10 s |
|---|---|---|---|
| Rows are judged as they are resumed | 0.67, 0.74, 0.70 | 0.22, 0.24, 0.23 | 1.35, 1.30 |
| The same, with the pacer off | | | 1.27, 1.22 |
| All are judged first | 0.30, 0.30, 0.32 | 0.28, 0.31, 0.31 | 1.52, 1.43 |

Each row is one run, and the last was on a busier host. So we cannot say how much of the slower upgrade is the judging.

## Standbys that go wrong

The simulation's fault `take_over` leaves a frozen process its socket. When it wakes it commits all that it has read, by a call and by
its page, and sends output that no store has. A planted bug shows that a second committer is caught. The drill's `other_standby` puts a
killed, frozen or slow standby beside a hand-over, and the soak draws those. Neither found a fault, in a million fresh schedules and
55 such hand-overs.

## What is left

**Both goals are missed, by up to 0.02 s on a quiet host.** Judging is the largest part. Only judging a session when its
peer speaks would remove it, and a handler's `on_resume` and `find()` need all to be judged first.

`bench/scenarios/failover-heaps.toml` repeats the run with large heaps.

The PostgreSQL gateway misses its 0.6 s after an outage of 10 s. That backlog takes [about 18 CPU seconds](resume-time.md#the-postgresql-gateway),
so the goal would need all 32 cores to be used evenly.

The prototype's filter listed each held session whose peer spoke. We ask instead, which needed no new
map, but keeps a core busy for the 0.9 s until all are spliced. The list is the next thing to try.

[A million sessions](million-sessions.md) have an entry of their own.

## An upgrade behind the shared link

One run of `bench/scenarios/wan-upgrade.toml` on an idle machine, with 0500d5c's code, lost no session. The longest stall at p99.9 was
0.36 s with no fault and 1.08 s in the upgrade, where the goal allows 0.1 s more. Only 315 sessions were waiting, so the link was not
the limit. We have not traced it.
