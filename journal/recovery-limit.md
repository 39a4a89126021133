# The limit of a recovery, and how its time is measured

**Problem.** The main job's resume had become slower with each release. After a kill with no outage, 0.4.0 took 188 ms (158 to 288) and 0.6.0 took 364 (301 to 411), in six
faults each at half size. Nobody had noticed why, because only a patched build could say where the time went.

**Decision.** Every store records its own phases and logs them in one line, with no switch. `bench/where-time-goes` makes the table of them.

## Measuring

| Option | Outcome |
|---|---|
| Probes in a patch, writing to a shared trace | It found everything below, and costs a few per cent. But it has 2,800 lines and fits one commit, and an operator gets nothing from it. |
| `perf` on the whole drill | It is still the way to split a phase's CPU. It shows no waiting, and the release build has no frame pointers. |
| The health page | It was not built. The page has a fixed layout that the daemon must know, and a successor overwrites it. |
| A line in the log | Chosen. It stays with the incident, and the drill reads the log anyway. |

A reading is two system calls: the thread's CPU clock, and its wait in the run queue from `/proc/thread-self/schedstat`. There is one at each of the ten phases, and
one on each side of a sleep or a batch's sending, until every session has been tried. After that, a probe is a test of a null pointer.

The kernel counts a thread's waits for the disk only with `task_delayacct`, which is off by default. So a sleep is booked to the disk if it falls in the store's read, comparison or
rewrite, or in the loop while a batch is in flight. What is left over is mostly waiting for the daemon, and time that the hypervisor took. The writers' threads, the daemon and packets that arrive on other
cores are not in the line. Sampled, they add 7, 24 and 21 µs to each waiting session.

## The limit

| Part | Least time | How it was counted |
|---|---|---|
| Exec | 7 ms | Measured, to `main()`. |
| Reading the store | 15 ms | An allowance for one pass over a worker's logs, of 17 to 34 MB. |
| One sync | 1 ms | Measured, and the least that a reply needs. |
| The link | 15 ms | One way to the farthest terminals. A stall has the whole round trip. |
| A waiting session | 36.6 µs of a core | The kernel alone, in a loop on 8 cores: socket 5.6, options 2.3, bind 1.3, connect 14.1, epoll 2.4, and one exchange 10.9. |

That gives about 45 ms with no outage, and 120 ms after 20 s, when 2,200 sessions wait for each core. A hand-over needs the round trip, a millisecond to notice, and a sync, or 32 ms. But
with no fault at all the drill's longest stall reads 62 to 98 ms, so that figure cannot show the limit.

## Where 0.6.0's time went

These runs had 30,000 sessions and 8 workers on 8 cores of a noisy host. Five runs from which the hypervisor stole 11 to 60% were left out (0.3 to 14 s, and two timed
out). The other 158 faults lost no session. Times are in ms, for half of the workers, 90% and the last.

| | 20 s outage | No outage | Standby |
|---|---|---|---|
| Resume p99.9 (range), and faults | 629 (574 to 684), 2 | 417 (271 to 540), 6 | 438 (221 to 1,091), 10 |
| Lease | 33 / 53 / 55 | 34 / 42 / 55 | 5 / 23 / 42 |
| Read | 58 / 79 / 107 | 61 / 81 / 93 | 10 / 31 / 73 |
| Mirror compared | 61 / 83 / 114 | 67 / 88 / 103 | 16 / 40 / 112 |
| Last batch rewritten | 80 / 110 / 134 | 79 / 102 / 122 | 32 / 59 / 269 |
| Loaded | 94 / 121 / 143 | 92 / 119 / 142 | 37 / 75 / 290 |
| Judged | 125 / 190 / 192 | 130 / 187 / 197 | 69 / 115 / 512 |
| Waiting sessions spliced | 482 / 593 / 596 | 186 / 260 / 266 | 82 / 195 / 805 |
| Computing, sending, disk | 65%, 11%, 1% | 60%, 7%, 3% | 52%, 3%, 3% |
| Waiting for a core, to start, for the daemon | 12%, 6%, 0% | 15%, 12%, 1% | 33%, 3%, 3% |
| The last were | Far terminals at the end of the slowest worker's queue | Second reads, behind uploads | On [the predecessor's core](dying-predecessor.md) |

The workers were busy, and neither the disk nor the daemon held them up. A waiting session cost 112 to 128 µs and 27 system calls, and an idle one 65 µs and 22.
Before the first splice, [each stored session](quick-start.md) cost 19 to 24 µs at a cold start, and 11 with a standby.

## What was tried, and not built

[`experiments/recovery-limit`](experiments/recovery-limit/README.md) has the code and every run. Gains over two to four faults are rough, and the CPU figures are steady.

| Idea | Result | Why not |
|---|---|---|
| A pool of four threads that share each step of splices | With 2 workers on 8 cores, 273 ms became 247, and the loop's CPU for a session fell from 92 to 62 µs. | Epoll, the handler and the send stay on the loop, so resume time still follows the number of workers. The main job has no idle core. |
| The daemon makes sockets during the outage | 474 ms became 404 after 3 s. It saves the worker 7 µs a session, and costs the daemon 5. | For 2 µs, the sockets would leave the worker's control group and its exit guard. |
| Huge pages for a worker's heap | After an outage, the read took 48 ms in place of 20. | It lost. Our guess is that the hypervisor has taken free huge pages back by then. |
| A core for each worker | 314 ms against 264 cold, and 152 against 122 with a standby. | It gained nothing, and one fault took 1,047 ms. |
| No pacer | A waiting session cost 159 µs in place of 127, and 474 ms became 537. | We had suspected the pacer, wrongly. |
| Input in shared memory | Not built. | It could save only the fetch's 5 µs. |

Judging only the waiting sessions at the start won: with a list of them from the filter, 442 ms became 322 cold, and a standby's CPU before the first splice fell from 44 ms to 10. But
the prototype assumes that the store is current. Its model `seal.pml` proves that in one comparison, with a cell in the filter that holds the last opener and the log's position. It passes
12.6 million states, and fails when any of its five parts is removed. The drill found two holes that a real one must cover. Stored sessions that had never spoken were
offered as new before they were judged, which reset 1,411 of 3,002. And the list missed sessions with stored, unsent output, which then waited 0.39 and 1.05 s.
