# Where the time goes

This entry has one table for each big change to recovery. `bench/where-time-goes` makes each of them from the main job at full size: 60,000 sessions and 1.5 Gbit/s, with 16 workers on 16 cores
of a 32-core EPYC virtual machine, and the terminals on the other 16. The table's machines are the workers.

## How to read a table
- Times are in ms. A cold start counts from the replacement's exec, and a crash with a standby from the signal. An upgrade's stores change hands in turn, so its phases count from the moment at which each holder has gone.
- Each figure is the median of five faults, or of two long outages. A phase's cell says when half of the workers had ended it, when 90% had, and when the last had.
- Shares are per cent of the time of the first 90% of the workers. The kernel measures each thread's time on a core and in the run queue, and the worker times its sends, its syncs and its sleeps.
- The limit of a cold start is 7 ms for the exec, 15 to read the store, 1 for a sync and 15 for the way to the farthest terminals. To that it adds 36.6 µs, which is the kernel's own cost of a splice and an exchange,
  for each waiting session of a core. The limit of a stall is those terminals' round trip of 30 ms, 1 ms to notice the death, and a sync.

## Before any cure
This is afaf0661, which is 0.6.0 with the gateway and the probes. No session was lost.

| | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|
| **Resume p99.9** | **373** | **549** | **235** | **166** |
| Each fault | 389, 370, 353, 373, 378 | 550, 547 | 177, 215, 328, 235, 246 | 150, 156, 166, 186, 231 |
| **Limit** | **50** | **119** | **32** | **32** |
| Waiting sessions for each core | 327 | 2,201 | | |
| Second reply, p50 / p99 | 34 / 274 | 541 / 717 | 34 / 68 | 34 / 97 |
| Backlog p99 | 565 | 4,096 | 516 | 614 |
| A request before any fault, p50 / p99 | 5.1 / 37.9 | 4.3 / 36.9 | 4.5 / 36.9 | 4.2 / 36.9 |
| Exec, or holder gone | 6 / 6 / 6 | 6 / 6 / 6 | 1 / 3 / 6 | 364 / 722 / 771 |
| Worker started | 41 / 49 / 49 | 31 / 37 / 37 | | |
| Lease | 44 / 52 / 53 | 35 / 45 / 48 | 5 / 9 / 10 | 1 / 3 / 5 |
| Store read | 71 / 91 / 96 | 54 / 76 / 77 | 9 / 15 / 17 | 5 / 12 / 15 |
| Mirror compared | 76 / 97 / 103 | 56 / 81 / 82 | 14 / 21 / 21 | 11 / 21 / 26 |
| Last batch rewritten | 86 / 106 / 107 | 68 / 88 / 90 | 26 / 34 / 39 | 12 / 22 / 27 |
| Loaded | 94 / 116 / 119 | 74 / 98 / 100 | 31 / 46 / 54 | 16 / 28 / 39 |
| Judged | 122 / 153 / 161 | 96 / 126 / 134 | 50 / 72 / 88 | 38 / 50 / 60 |
| First commit | 168 / 200 / 211 | 134 / 179 / 187 | 83 / 121 / 173 | 66 / 102 / 109 |
| Waiting sessions spliced | 191 / 223 / 236 | 429 / 480 / 491 | 65 / 94 / 131 | 50 / 72 / 82 |
| All spliced | 622 / 689 / 716 | 666 / 794 / 809 | 1,201 / 1,304 / 1,338 | 1,163 / 1,252 / 1,260 |
| Until the waiting are spliced: computing, sending, on disk | 69, 0, 1 | 71, 10, 0 | 78, 0, 2 | 79, 0, 0 |
| And waiting for a core, its start, peers, anything else | 7, 21, 0, 2 | 8, 7, 0, 3 | 14, 0, 0, 6 | 17, 0, 0, 4 |
| CPU until judged, µs for each stored session | 20.3 | 15.5 | 10.4 | 8.3 |
| The last worker's extra wait for a core, in the median and the worst fault | 25, 53 | 51, 51 | 47, 38 | 24, 26 |
| The last class | `nagle` | `impatient` | `nagle` | `nagle` |

**The workers are busy, so each must be given less to do.** They compute for 69 to 79% of the time, and the disk and the daemon hardly show. The tail from 90% of the workers to the last is only 10 to 37 ms, and that worker had
waited for a core. It had no more sessions than the others after a long outage, and up to 50 more in a median hand-over.

- Before the first splice, a cold worker spends 96 to 122 ms, and a third of that passes before it has been started. The limit allows 23.
- After a long outage the splices and replies take a further 333 ms, which is 150 µs for each waiting session where the kernel needs 37.
- With no outage, the last worker has spliced its waiting sessions at 236 ms, but the resume takes 373. The rest is `nagle`, whose second part waits in the bulk lane.

### The runs that were left out
Two earlier sets of the same code ran on a host that took 32 to 523 s of processor time from each run, against 1 to 7 s above. They lost no session, and show what a crowded host does.

| Resume p99.9 of each fault | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|
| First set | 875, 353, 458, 402, 345 | 1,506, 1,394 | 3,123, 3,524, 344, 295, 379 | 174, 197, 186, 213, 190 |
| Second set | 958, 725, 844, 1,151, 967 | 631, 660 | 396, 406, 1,467, 311, 385 | 557, 414, 246, 291, 373 |

### The gateway's own cost
The code that lets [several workers act as one gateway](../docs/workers.md) did not slow the main job. These are three runs of each in turn, with the same faults in each run.

| Resume p99.9, ms | 0.6.0 | With the gateway (6771313f) |
|---|---|---|
| Kill, no outage | 488, 319, 402, 438, 379, 327 | 469, 328, 322, 353, 344, 285 |
| 20 s outage | 563, 570, 535 | 518, 520, 576 |
| Crash with a standby | 298, 188, 154 | 356, 158, 213 |
| Upgrade | 242, 147, 161 | 141, 160, 173 |
| CPU seconds for each Gbit | 6.13, 6.18, 6.09 | 6.24, 6.22, 5.60 |
