# The cost of a request

The targets were 4.6 cores for the main job with a `card` p99 under 10 ms, five main jobs on 16 cores with no class starved, and a p99 of 30 ms with 16 KB of state. [Rounds](rounds.md) were the largest cure. This entry has the others, and what stands in the way.

*Local* runs are an eighth of the load, with two workers on two cores of a crowded 32-core EPYC virtual machine. The others are at full size, on such a machine that ran nothing else. No run lost a session.

## The profile

`bench/profile.py` gives these µs for a request of the main job, with its share of the bulk traffic. The target is 83.

| Part | Local, before | Local, rounds of 5 ms | Full size, rounds of 4 ms |
|---|---|---|---|
| The gateway's own code, with the interrupts and wakes that the profile cannot place | 66.8 | 28.7 | 37.3 |
| Receiving packets | 23.1 | 14.0 | 22.4 |
| Syncs, with the kernel's workers | 42.8 | 9.9 | 17.4 |
| The filter and nftables | 14.9 | 12.4 | 15.2 |
| `send`, `recv` and polling | 17.1 | 8.3 | 13.5 |
| Calls to the filter, for dates, debts and commits | 3.4 | 2.4 | 2.5 |
| **All, with the rest** | **187** | **91** | **120** |

The local totals leave out 18 to 22 µs that idle cores spend on being woken. With rounds, 21 of them are the interrupt by which the drill steers a packet to a sleeping core, which a network card would batch.

**What stands in the way is spread thin.** Packets, their wakes and the socket calls are any server's. The filter is an eighth. The rest is mostly 3,200 rounds a second, each of which wakes two writers and waits four times for a virtual disk.
Only a longer round has cut that much, and the limit on latency forbids it.

## One wake for both copies

Each writer woke the loop, and the first wake was of no use. Where the copies share a disk, only the last one does now. On separate disks the first still must, since that starts the watch for a twin that hangs.
It saves one of the loop's three turns in a round. We expect 1 or 2 µs for a request, which is below the noise, and did not time it by itself.

## Overload

These are local runs at eleven times the main job's rate, which offers 2,100 Mbit/s, with the store in memory. The percentages are of the requests that were answered within the run, where that was noted.

| Build | Mbit/s | MB/s written | Uploads | Concentrators | Downloads |
|---|---|---|---|---|---|
| With rounds | 895, 1,129, 1,227, 1,035, 801, 972 | 262 to 386 | 0 to 6% | 1 to 10% | 91 to 100% |
| Bulk reads and output get a share of the time | 965, 1,306, 1,118, 1,200, 1,097 | 505 to 697 | 20, 32% | 16, 27% | 62, 81% |
| Only bulk reads do | 987, 949 | 499, 487 | 22, 16% | 17, 13% | 57, 56% |
| **That, and the reader of records has a share too** | **1,721, 1,494** | 542, 460 | 63, 51% | 61, 45% | 100, 95% |

**Bulk reads** had 256 KiB in each turn, and an overloaded loop's turns last about 100 ms. They now get 256 bytes for each µs since the last turn, within the batch's budget. By itself that ended the starving, carried no more, and doubled the writes.

We blamed the downloads' buffers for those writes, and were wrong: the third row has them too. A log of the batches showed that those held only half of what was written. **The reader of records got one call in a turn,** and a call has
1,024 records or 1 MiB at most. So a reader that costs nothing fell behind just when the loop did, and its records were moved to files and erased there. That is how overload fed itself. A reader that takes all that it is offered, and is 512 KiB behind,
is now called again until a quarter of the last turn's length has passed, or 50 ms. A slow one still gets one call. The reader's share was not timed without bulk's.

### Five jobs

These ran once each on the branch that landed as 78366425, which has these cures and rounds of 4 ms. Five jobs offer 7,750 Mbit/s. With rounds alone, on a starved host, they carried 6,681, and the uploads' median was 1.5 s.

| Store | Mbit/s | Cores, and the drill's | MB/s | `card` p50 / p99, ms | Uploads | Concentrators |
|---|---|---|---|---|---|---|
| Default | 7,560 | 14.3, 14.2 | 2,247 | 48 / 1,622 | 48 / 150 | 53 / 3,899 |
| No mirror | 7,614 | 14.1, 14.1 | 1,134 | 41 / 1,638 | 39 / 162 | 51 / 3,572 |
| In memory | 7,692 | 14.1, 14.1 | 2,273 | 33 / 926 | 32 / 227 | 38 / 2,589 |

**No class is starved, and 98% of the bytes are carried, but the busiest sessions fall behind.** With the default store, 5,176 requests of `card` and 76,651 of the concentrators were unanswered at the end. The disk is not the cause, and the gateway and the drill
both have nearly all their cores busy. We presume that those sessions are limited by their own pipelines, of 4 and 64 requests for each answer time of 50 ms. That was not traced. Three jobs have a p99 of 20 ms. Four, with rounds of 5 ms, carry 6,155 Mbit/s on 13.5 cores, with a p99 of 61 ms for `card` and 1.1 s for all.

## Dating a read

A read asks the filter when its input came if it is over 20 ms late, and also once a second for each session, in case its peer has had to repeat that input. We took this for the feedback in overload. But the questions go
[64 to a call](a-waiting-session.md), and all calls together take 2.4 µs for a request in the main job and under 2 µs at eleven times its rate. So there is at most 5% to gain, and it was left.
The socket's receive timestamp cannot replace the call, since TCP reports that of a read's last segment, and order needs the first.

## One record for a session

A request finds its session in two hash maps, several times each, and touches five heap objects. In the local profile, the functions that first touch one of those take about 4 µs in all.
[An experiment](experiments/flat-sessions) removed what it could of those misses with flat maps and prefetching, and let the compiler inline within the shared library. These are three pairs of local runs at five times the main job's rate:

| | As it is | The experiment |
|---|---|---|
| User space, µs for a request | 16.5, 16.2, 22.3 | 13.5, 13.9, 12.6 |
| Its ratio to the gateway's time in the kernel, which takes out the machine's mood | 0.39, 0.40, 0.40 | 0.35, 0.37, 0.33 |

That is an eighth of user space, or 2 µs: 2% of the main job and 4% of five. The three parts were not timed apart. One record would gain little more, and would join the engine to the real wire, which its simulation replaces. **So it was not built.**
The patch is worth landing with the next change of the library's dependencies, since it adds Boost to them.

## 16 KB of state

`card` has a p99 of 8.1 ms, and uploads 13.6, on 6.9 cores and with 537 MB/s (one run). The 37 to 40 ms that were reported before are the p99 of all classes, of which two have a round trip of 30 ms. The main job has the same figure with no state.

## The interfaces

This is the server's CPU time for a request in µs, from one run of 3 s each on four cores of the crowded machine. A second run of the handler and of steps with large messages gave 134 and 152, so differences below a third mean little.

| | 120 bytes | 16,000 bytes | 120 bytes, TLS 1.3 |
|---|---|---|---|
| `bench/interfaces/run` | `5000 --rate 7000` | `500 --rate 1500 --bytes 16000` | `1500 --rate 7000 --tls` |
| Requests a second | 10,400 | 2,200 | 9,900 |
| C++ handler | 45 | 127 | 50 |
| C++ steps, and on eight threads | 58, 56 | 207, 194 | 60, 54 |
| C steps | 59 | 180 | |
| Streams | 61 | 154 | |
| Python handler, and steps | 59, 74 | 130, 209 | 63, 54 |
| Java steps | 54 | 165 | 70 |
| Netty, and with a kept field | 72, 96 | 210, 265 | 75, 89 |
| The front with a Go worker | 113 | 352 | 112 |

TLS adds about a tenth, and size opens no gap of its own. Steps pay for the hand-over between threads, whose wakes head their profile. The worst gap is the front's, which has a second process and a socket in between. [Its back ends](back-ends.md) have an entry of their own.
The benchmark had counted only the front's supervisor, and so no time at all. It now counts all descendants.
