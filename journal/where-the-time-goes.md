# Where the time goes

This entry has one table for each big change to recovery. `bench/where-time-goes` makes each of them from the main job at full size: 60,000 sessions and 1.5 Gbit/s, with 16 workers on 16 cores
of a 32-core EPYC virtual machine, and the terminals on the other 16. The table's machines are the workers.

## How to read a table
- Times are in ms. A cold start counts from the replacement's exec, and a crash with a standby from the signal. An upgrade's stores change hands in turn, so its phases count from the moment at which each holder has gone.
- Each figure is the median of five faults, or of two long outages, unless its section says otherwise. A phase's cell says when half of the workers had ended it, when 90% had, and when the last had.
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

## After taking back what was lost
This is 0f35db87, which has the cures of the start and of a waiting session's cost, but neither early replies nor the seal. It ran three times in turn with 0.6.0 (349d3e26), under the same drill.
No run of either version lost a session or broke a promise. The table is the first run, which was the median one for the kill and for the standby.

| | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|
| **Resume p99.9** | **228** | **444** | **139** | **140** |
| Each fault | 187, 217, 228, 236, 228 | 438, 450 | 131, 837, 139, 145, 129 | 135, 139, 140, 207, 148 |
| **Limit** | **49** | **119** | **32** | **32** |
| Waiting sessions for each core | 304 | 2,200 | | |
| Second reply, p50 / p99 | 33 / 221 | 469 / 696 | 34 / 60 | 34 / 89 |
| Backlog p99 | 418 | 3,850 | 455 | 631 |
| A request before any fault, p50 / p99 | 4.5 / 36.9 | 4.4 / 36.9 | 4.4 / 36.9 | 4.7 / 37.4 |
| Exec, or holder gone | 7 / 7 / 7 | 6 / 6 / 6 | 1 / 2 / 6 | 365 / 720 / 770 |
| Worker started | 30 / 37 / 38 | 27 / 33 / 34 | | |
| Lease | 33 / 42 / 45 | 32 / 39 / 40 | 6 / 12 / 13 | 1 / 4 / 6 |
| Store read | 46 / 59 / 64 | 43 / 53 / 59 | 9 / 16 / 18 | 6 / 11 / 16 |
| Mirror compared | 50 / 63 / 68 | 47 / 58 / 64 | 9 / 16 / 18 | 6 / 12 / 16 |
| Last batch rewritten | 57 / 71 / 76 | 54 / 67 / 72 | 19 / 26 / 28 | 7 / 14 / 17 |
| Loaded | 65 / 82 / 94 | 62 / 78 / 82 | 25 / 32 / 35 | 12 / 26 / 32 |
| Judged | 90 / 111 / 149 | 82 / 99 / 106 | 43 / 56 / 65 | 30 / 52 / 54 |
| First commit | 126 / 154 / 182 | 113 / 132 / 144 | 76 / 102 / 110 | 58 / 88 / 108 |
| Waiting sessions spliced | 138 / 172 / 196 | 345 / 393 / 410 | 60 / 76 / 89 | 44 / 69 / 78 |
| All spliced | 517 / 589 / 623 | 544 / 595 / 686 | 1,214 / 1,341 / 1,369 | 1,180 / 1,251 / 1,310 |
| Until the waiting are spliced: computing, sending, on disk | 66, 0, 1 | 68, 12, 1 | 77, 0, 3 | 77, 0, 0 |
| And waiting for a core, its start, peers, anything else | 7, 24, 0, 2 | 8, 8, 0, 2 | 10, 0, 0, 10 | 18, 0, 0, 5 |
| CPU until judged, µs for each stored session | 13.7 | 12.9 | 8.8 | 7.3 |
| The last worker's extra wait for a core, in the median and the worst fault | 46, 36 | 70, 70 | 28, 23 | 19, 67 |
| The last class | `card-far` | `card-far` | `card-far` | `nagle` |

### Against 0.6.0 and the targets
**The resume takes 21 to 31% less time than in 0.6.0, and no target is met yet.** Each figure is the median of the three runs, with their range. A target's ratio is issue 61's target over that issue's figure for 0.6.0.

| ms | 0.6.0 | 0f35db87 | Ratio | Target's ratio | Target |
|---|---|---|---|---|---|
| Resume p99.9, kill with no outage | 331 (330 to 336) | 228 (221 to 234) | 0.69 | 0.27 | 120 |
| Resume p99.9, 20 s outage | 567 (564 to 886) | 445 (444 to 486) | 0.78 | 0.43 | 240 |
| Resume p99.9, crash with a standby | 201 (174 to 240) | 139 (128 to 176) | 0.69 | 0.36 | 90 |
| The worst of those 15 crashes | 553 | 837 | 1.51 | 0.24 | 200 |
| Resume p99.9, upgrade | 184 (170 to 193) | 145 (140 to 147) | 0.79 | 0.38 | 80 |
| Backlog p99, 20 s outage | 4,194 (3,817 to 4,325) | 3,850 (3,506 to 4,063) | 0.92 | 0.49 | 2,000 |
| Second reply p99, kill with no outage | 254 (238 to 262) | 221 (209 to 229) | 0.87 | 0.5 | |
| Second reply p99, 20 s outage | 791 (766 to 811) | 696 (692 to 741) | 0.88 | 0.5 | |
| Second reply p99, crash with a standby | 66 (66 to 69) | 60 (57 to 65) | 0.91 | 0.5 | |
| Second reply p99, upgrade | 106 (93 to 106) | 89 (86 to 98) | 0.84 | 0.5 | |

The backlog's new median lies within the range of 0.6.0, so it does not count as a gain. These are all the faults, in the order in which they ran, with the processor time that the host took from each run.

| Resume p99.9 of each fault | Taken, s | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|---|
| 0.6.0, first run | 17 | 456, 286, 336, 319, 358 | 572, 557 | 174, 166, 170, 193, 290 | 150, 203, 139, 170, 195 |
| 0f35db87, first run | 18 | 187, 217, 228, 236, 228 | 438, 450 | 131, 837, 139, 145, 129 | 135, 139, 140, 207, 148 |
| 0.6.0, second run | 22 | 540, 310, 331, 329, 338 | 573, 562 | 168, 240, 207, 240, 270 | 201, 139, 193, 201, 142 |
| 0f35db87, second run | 57 | 237, 212, 228, 241, 234 | 489, 482 | 176, 197, 166, 160, 186 | 164, 145, 147, 128, 187 |
| 0.6.0, third run | 17 | 463, 330, 316, 345, 287 | 946, 826 | 219, 553, 180, 201, 178 | 158, 150, 196, 184, 213 |
| 0f35db87, third run | 6 | 207, 243, 195, 221, 486 | 433, 457 | 121, 118, 141, 128, 169 | 152, 123, 145, 141, 173 |

### What stands in the way
The workers still compute for 66 to 77% of the time until the waiting sessions are spliced, and wait for the disk for at most 3%.

- With no outage, the last worker has judged its store at 149 ms, which is already past the target of 120. The median worker is started at 30 ms and spends the next 60 on every stored session, though only a tenth of them wait.
  The resume now ends 32 ms after the last waiting session's splice, where `nagle` made that 137.
- After a long outage the splices and replies take 263 ms from the end of judging, which is 120 µs for each waiting session against 150 before and the kernel's 37. That alone exceeds the target of 240 ms.
- In a hand-over, the last worker's first commit comes at about 110 ms, and the farthest terminals' round trip of 30 ms accounts for the rest. The median worker needs 30 to 43 ms to judge its store, and about 30 more to reach that commit.
- The backlog after a long outage takes 3.9 s, although every session is spliced by 0.7 s. The phases do not show where that time goes.
- Two faults were far slower than the others: a crash with a standby took 837 ms, and a kill took 486 in the quietest run. In both the last class was `churn`, whose terminals keep opening new connections,
  and the last worker had waited only 23 and 51 ms longer for a core than the median one. [DR3](bugs/DR3-new-connections-wait-for-idle-splices.md) has their likely cause.

### Behind narrow links
Issue 61 also requires that `scenarios/wan.toml` and `bench/scenarios/estate.toml` get no worse. The same two commits ran both three times in turn, each under its own drill, with `holdfast-drill run FILE --json RESULTS`.
No run lost a session, broke a promise or reported a problem. The host was crowded, and unevenly so: it took 250, 40 and 18 s of processor time from the runs of 0.6.0, and 273, 148 and 322 s from those of 0f35db87.
Each cell has the three runs in their order, and the ratio is that of their medians.

| Scenario and outage | Figure, ms | 0.6.0 | 0f35db87 | Ratio |
|---|---|---|---|---|
| `wan.toml`, 4 s | Resume p99.9 | 1,049; 1,019; 926 | 906; 947; 938 | 0.92 |
| | Slowest resume | 1,063; 1,040; 1,103 | 1,010; 965; 1,117 | 0.95 |
| | Second reply p99 | 1,556; 1,491; 1,442 | 1,573; 1,507; 1,704 | 1.05 |
| | Backlog p99 | 3,703; 3,604; 3,473 | 3,572; 3,604; 3,703 | 1.00 |
| `wan.toml`, 20 s | Resume p99.9 | 1,360; 1,311; 1,212 | 1,269; 1,298; 1,338 | 0.99 |
| | Slowest resume | 1,479; 1,427; 1,224 | 1,310; 1,318; 1,378 | 0.92 |
| | Second reply p99 | 3,637; 3,506; 3,375 | 3,703; 3,310; 3,375 | 0.96 |
| | Backlog p99 | 7,930; 8,323; 8,061 | 8,126; 8,061; 8,061 | 1.00 |
| `estate.toml`, 4 s | Resume p99.9 | 632; 549; 694 | 588; 644; 632 | 1.00 |
| | Slowest resume | 632; 550; 694 | 588; 644; 632 | 1.00 |
| | Second reply p99 | 664; 582; 655 | 573; 639; 516 | 0.87 |
| | Backlog p99 | 1,229; 1,081; 1,163 | 1,024; 1,147; 1,032 | 0.89 |
| `estate.toml`, 20 s | Resume p99.9 | 667; 678; 647 | 684; 676; 660 | 1.01 |
| | Slowest resume | 667; 678; 647 | 684; 676; 660 | 1.01 |
| | Second reply p99 | 1,311; 1,409; 1,409 | 1,360; 1,524; 1,409 | 1.00 |
| | Backlog p99 | 4,194; 4,391; 4,129 | 4,456; 4,260; 4,129 | 1.02 |

**Neither scenario resumes measurably faster or slower.** Every new median of the resume lies within the range of 0.6.0. The only median above that range is the second reply of `wan.toml` after 4 s, by 17 ms,
which three runs on this host cannot tell from noise. After 20 s, `wan.toml` still misses the required 1.09 s in every run of both versions.

## With early replies
This is 6e53f70f, which has [early replies](early-replies.md), [the shortlist](shortlist.md) and [the pacer for shared links](sharing-a-link.md). It ran three times in turn with 0.6.0 (349d3e26) on Linux 6.18.
A run had three faults of a kind, or one long outage. No run of the main job lost a session. The table has the median run of each case, except that the long outage is the first and slowest. An empty cell was not recorded or does not apply.

| | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|
| **Resume p99.9** | **223** | **672** | **118** | **126** |
| Each fault | | 672 | 116, 118, 166 | 112, 126, 147 |
| **Limit** | **48** | **118** | **32** | **32** |
| Second reply p99 | 92 | 713 | 57 | 90 |
| Backlog p99 | 244 | 4,030 | 406 | 504 |
| A request before any fault, p50 / p99 | | | 4.7 / 37.4 | 5.1 / 37.9 |
| Exec, or holder gone | | | 1 / 4 / 5 | 363 / 718 / 772 |
| Worker started | 31 / 38 / 38 | 38 / 47 / 48 | | |
| Lease | | | 5 / 8 / 9 | 1 / 3 / 3 |
| Store read | | | 10 / 14 / 15 | 6 / 12 / 12 |
| Mirror compared | | | 10 / 15 / 16 | 6 / 12 / 12 |
| Last batch rewritten | | | 19 / 25 / 25 | 8 / 13 / 14 |
| Loaded | 70 / 83 / 98 | 69 / 85 / 85 | 26 / 34 / 36 | 14 / 20 / 26 |
| Judged | 99 / 111 / 139 | 97 / 120 / 122 | 44 / 61 / 64 | 36 / 49 / 66 |
| First commit | 129 / 141 / 167 | 127 / 153 / 157 | 68 / 88 / 98 | 55 / 75 / 93 |
| Waiting sessions served | 139 / 149 / 191 | 441 / 512 / 531 | 56 / 75 / 81 | 46 / 64 / 81 |
| All spliced | 755 / 815 / 887 | 2,119 / 2,384 / 2,466 | 799 / 868 / 874 | 769 / 833 / 856 |
| Until the waiting are served: computing, sending, on disk | 64, 1, 2 | 54, 20, 0 | 78, 0, 3 | 82, 0, 0 |
| And waiting for a core, its start, peers, anything else | 6, 23, 0, 4 | 11, 8, 0, 6 | 11, 0, 0, 8 | 16, 0, 0, 2 |
| CPU until judged, µs for each stored session | | | 9.3 | 8.3 |
| What the last worker spent more on, in the median fault | A core | Computing | A core, 27 | A core, 20 |
| The last class | `upload` | `nagle`, in two runs of three | `card-far` | `card-far` |

### Every run against 0.6.0
**A kill and a hand-over resume in 36 to 44% less time than in 0.6.0. The long outage has fallen back from 445 ms to 0.6.0's level.** Only the kill's second reply meets its target.
Each cell has the three runs in their order, and the ratio is that of their medians.

| ms | 0.6.0 | 6e53f70f | Ratio | Target |
|---|---|---|---|---|
| Resume p99.9, kill with no outage | 392; 308; 392 | 219; 223; 236 | 0.57 | 120 |
| The worst of those 9 kills | 637 | 301 | 0.47 | |
| Resume p99.9, 20 s outage | 590; 631; 638 | 672; 647; 573 | **1.03** | 240 |
| The same, of the class `card` | | 532; 631; 410 | | |
| Resume p99.9, crash with a standby | 262; 172; 209 | 113; 122; 118 | 0.56 | 90 |
| The worst of those 9 crashes | 1,121 | 335 | 0.30 | 200 |
| Resume p99.9, upgrade | 196; 213; 158 | 158; 126; 118 | 0.64 | 80 |
| The worst of those 9 upgrades | 303 | 525 | **1.73** | |
| Second reply p99, kill with no outage | 369; 315; 381 | 88; 92; 90 | 0.24 | Half |
| Second reply p99, 20 s outage | 721; 745; 770 | 713; 836; 557 | 0.96 | Half |
| Second reply p99, crash with a standby | 88; 66; 66 | 63; 61; 57 | 0.92 | Half |
| Second reply p99, upgrade | 124; 112; 92 | 87; 90; 81 | 0.78 | Half |
| Backlog p99, kill with no outage | 647; 549; 680 | 244; 244; 258 | 0.38 | |
| Backlog p99, 20 s outage | 4,162; 4,456; 4,325 | 4,030; 4,588; 3,834 | 0.93 | 2,000 |
| Backlog p99, crash with a standby | 500; 434; 557 | 303; 332; 406 | 0.66 | |
| Backlog p99, upgrade | 389; 430; 647 | 614; 504; 557 | 1.30 | |

The kills and the long outages ran on a fairly quiet host. The hand-overs were a series of their own, whose runs each used about 1,500 s of processor time, including `wan.toml`.

| Resume p99.9 of each fault | Taken by the host, s | Crash with a standby | Upgrade |
|---|---|---|---|
| 0.6.0, first run | 148 | 193; 262; 1,121 | 196, 176, 303 |
| 6e53f70f, first run | 20 | 113, 110, 135 | 123, 525, 158 |
| 0.6.0, second run | 41 | 172, 170, 299 | 233, 160, 213 |
| 6e53f70f, second run | 11 | 113, 122, 335 | 112, 126, 147 |
| 0.6.0, third run | 4 | 172; 1,031; 209 | 150, 164, 158 |
| 6e53f70f, third run | 6 | 116, 118, 166 | 104, 131, 118 |

The host took more from 0.6.0's first two runs, which flatters the ratios. The quiet third pair gives 0.56 and 0.75.

### What still stands in the way
- With no outage, the last worker has judged its store at 139 ms, which is past the target before any reply has left.
- In a hand-over, judging ends at about 65 ms and the last first commit comes 30 ms later. The last classes of the two slow faults were `upload` (335 ms) and `download` (525 ms). Neither was traced.
- After a long outage the median worker takes 344 ms from the end of judging to serve its waiting sessions, against 263 ms in the last table. So a waiting session still costs over 100 µs.
  We presume that each early reply opens its terminal's window, and that the backlog then competes with the other first replies. That was not measured.

Two variants of one line each ran after 20 s, three times in turn with each other. The first ignores `is_wide` in `src/filter/early.hpp`, and the second makes `kLargeRecovery` huge.

| ms | 6e53f70f, from above | No early replies in a paced recovery | Never paced |
|---|---|---|---|
| Resume p99.9 | 672; 647; 573 | 482; 501; 585 | 754; 858; 866, always `nagle` |
| The same, of the class `card` | 532; 631; 410 | | 459; 508; 496 |
| Second reply p99 | 713; 836; 557 | 950; 909; 1,098 | 565; 582; 623 |
| Backlog p99 | 4,030; 4,588; 3,834 | 3,932; 4,260; 4,162 | 3,506; 3,637; 3,801 |
| The last worker has served its waiting sessions | 531 in the first run | | 373; 361; 384 |
| The last splice | 2,466 in the first run | 663; 678; 808 | 2,551; 2,287; 2,502 |

So the pacer is not the cause of the main job's backlog, which takes 3.5 s or more without it. Early replies stay on, since the variant without them pays for its first reply with its second.
The next thing to build is [the prototype's form](early-replies.md#the-prototype) that keeps the window shut until all first replies have left.

### Narrow links again
`wan.toml` ran in the same runs as the hand-overs, and lost no session. [The pacer's entry](sharing-a-link.md#against-the-old-pacer) has the other narrow links, where sessions were lost.

| Outage | Figure, ms | 0.6.0 | 6e53f70f | Ratio |
|---|---|---|---|---|
| 4 s | Resume p99.9 | 1,024; 934; 983 | 1,110; 1,014; 870 | 1.03 |
| | The same, of the class `card` | 1,016; 934; 950 | 721; 876; 868 | 0.91 |
| | Second reply p99 | 1,524; 1,343; 1,524 | 1,573; 1,475; 1,393 | 0.97 |
| | Backlog p99 | 3,572; 3,604; 3,637 | 3,506; 3,506; 3,506 | 0.97 |
| 20 s | Resume p99.9 | 1,229; 1,225; 1,372 | 1,274; 1,357; 1,251 | 1.04 |
| | The same, of the class `card` | 1,229; 1,196; 1,288 | 1,120; 1,073; 950 | 0.87 |
| | Second reply p99 | 3,375; 3,375; 3,342 | 3,572; 3,801; 3,768 | **1.12** |
| | Backlog p99 | 8,192; 8,651; 7,864 | 7,733; 8,126; 7,799 | 0.95 |

Card terminals resume sooner, but the worst class does not, and the required 1.09 s after 20 s is still missed. The second reply after 20 s is slower in every run.

### Crowds and large states
These files of `bench/scenarios` ran on 6e53f70f alone, and the host took under 4 s from each series. None lost a session or broke a promise.

| Scenario | Figure | Each run, ms |
|---|---|---|
| `redial` | Resume p99.9 of `card-far`, `card` and `idle` | **11,622**, 8,258 and 270, in one run. The drill reported the longest wait as a problem. |
| `dials-in-a-hand-over` | New connections' first reply p99, in the upgrade | **2,327; 2,523** |
| | The same, in the crash with a standby | **2,392; 3,178** |
| | Resume p99.9 of `card`, in the upgrade and in the crash | 571; 623, and 565; 877 |
| | p99 of the dials with no fault | 414; 236 |
| `storm` | p50, and p99 | 1,229; 1,491, and 1,917; 2,359 |
| `dials-one-address` | p99 of the dials | 15; 20 |
| `kill-one-address` | Resume p99.9, and new connections' first reply p99 | 387; 530, and **2,420; 2,213** |
| `kill-many-addresses` | The same | 302; 386, and 244; 256 |
| `state-16k` | Resume p99.9, and p99 with no fault | 446; 426, and 36.4; 36.9 |
| `fleet-8` | Resume p99.9, second reply p99 and backlog p99 | 1,262, 3,998 and 8,061, in one run |

## With the seal and cheaper requests
This is 1b133be9, which adds [the seal](seal.md), [the cures of the long outage](long-outage.md) and a lower cost for each request. It ran three times in turn with 0.6.0 (349d3e26) on Linux 6.18, both under the new drill.
A run had three faults of a kind, or one long outage. No run of the main job lost a session or broke a promise. The table has the second run, which was the quietest, and the median one in every case but the upgrade.

| | Kill, no outage | 20 s outage | Crash with a standby | Upgrade |
|---|---|---|---|---|
| **Resume p99.9** | **188** | **348** | **166** | **88** |
| Each fault | 194, 188, 153 | 348 | 223, 77, 166 | 88, 83, 182 |
| **Limit** | **51** | **118** | **32** | **32** |
| Second reply p50 / p99 | 33 / 81 | 262 / 483 | 34 / 61 | 34 / 65 |
| Backlog p99 | 225 | 3,211 | 283 | 438 |
| A request before any fault, p50 / p99 | 5.9 / 38.4 | 5.4 / 37.9 | 5.6 / 38.4 | 5.7 / 38.4 |
| Exec, or holder gone | 7 / 7 / 7 | 5 / 5 / 5 | 1 / 2 / 4 | 366 / 723 / 772 |
| Worker started | 30 / 33 / 33 | 25 / 29 / 29 | | |
| Lease | 33 / 43 / 43 | 27 / 38 / 38 | 4 / 12 / 15 | 1 / 2 / 4 |
| Store read | 44 / 60 / 62 | 39 / 49 / 54 | 9 / 17 / 26 | 7 / 12 / 13 |
| Mirror compared | 49 / 65 / 69 | 43 / 55 / 56 | 9 / 17 / 26 | 7 / 12 / 13 |
| Last batch rewritten | 56 / 66 / 73 | 45 / 58 / 62 | 11 / 23 / 32 | 8 / 14 / 15 |
| Loaded | 61 / 74 / 79 | 49 / 63 / 66 | 16 / 32 / 37 | 11 / 17 / 20 |
| Judged | 76 / 98 / 101 | 78 / 95 / 115 | 27 / 51 / 59 | 24 / 31 / 32 |
| First commit | 95 / 124 / 136 | 99 / 124 / 154 | 39 / 64 / 79 | 37 / 47 / 50 |
| Waiting sessions served | 101 / 134 / 161 | 278 / 298 / 305 | 32 / 59 / 69 | 29 / 36 / 38 |
| All spliced | 755 / 821 / 841 | 2,026 / 2,178 / 2,179 | 841 / 908 / 935 | 1,027 / 1,252 / 1,275 |
| Until the waiting are served: computing, sending, on disk | 58, 0, 1 | 60, 19, 0 | 74, 0, 1 | 84, 0, 0 |
| And waiting for a core, its start, peers, anything else | 8, 30, 0, 4 | 10, 9, 0, 2 | 11, 0, 0, 13 | 10, 0, 0, 6 |
| CPU until judged, µs for each stored session | 9.9 | 12.6 | 5.6 | 5.7 |
| What the last worker spent more on, in the median fault | A core, 37 | Computing, 27 | A core, 29 | A core, 6 |
| The last class, in the median fault and in the worst | `nagle`, `card-far` | `card-far` | `card-far`, `churn` | `card-far`, `nagle` |

### Every run of both versions
**Every case resumes at least 40% sooner than in 0.6.0, and the steady state takes a quarter less CPU. No resume meets its target.** The kill's second reply meets its own.
The host took 10, 473 and 213 s of processor time from the runs of 0.6.0, and 28, 9 and 296 s from the new ones. That flatters the ratio of the medians, so the ratio of the quiet first pair stands beside it.

| ms | 0.6.0 | 1b133be9 | Ratio | First pair | Target |
|---|---|---|---|---|---|
| Resume p99.9, kill with no outage | 357; 563; 394 | 170; 188; 266 | 0.48 | 0.48 | 120 |
| Resume p99.9, 20 s outage | 569; 644; 644 | 339; 348; 414 | 0.54 | 0.60 | 240 |
| Resume p99.9, crash with a standby | 270; 728; 328 | 94; 166; 232 | 0.51 | 0.35 | 90, and 200 at worst |
| Resume p99.9, upgrade | 178; 430; 340 | 89; 88; 93 | 0.26 | 0.50 | 80 |
| Second reply p99, kill with no outage | 340; 426; 324 | 75; 81; 128 | 0.24 | 0.22 | Half |
| Second reply p99, 20 s outage | 721; 778; 909 | 455; 483; 504 | 0.62 | 0.63 | Half |
| Second reply p99, crash with a standby | 68; 236; 98 | 62; 61; 92 | 0.63 | 0.91 | Half |
| Second reply p99, upgrade | 97; 188; 133 | 60; 65; 62 | 0.47 | 0.62 | Half |
| Backlog p99, kill with no outage | 606; 795; 606 | 207; 225; 324 | 0.37 | 0.34 | |
| Backlog p99, 20 s outage | 4,260; 4,588; 4,981 | 3,572; 3,211; 3,113 | 0.70 | 0.84 | 2,000 |
| Backlog p99, crash with a standby | 565; 377; 557 | 496; 283; 274 | 0.51 | 0.88 | |
| Backlog p99, upgrade | 283; 246; 340 | 504; 438; 356 | **1.55** | **1.78** | |

The steady state is the short stretch before each case's first fault, at 1,530 to 1,570 Mbit/s, and a range covers the four cases. A starved run reads fewer cores and a longer latency, so only the quiet runs compare.

| Run | Taken by the host, s | Each kill | Each crash with a standby | Each upgrade | Steady cores | Steady `card` p99 |
|---|---|---|---|---|---|---|
| 0.6.0, first | 10 | 357; 406; 341 | 270; 216; 1,177 | 178; 172; 630 | 9.3 to 9.6 | 8.1 to 8.7 |
| 1b133be9, first | 28 | 213; 161; 170 | 94; 89; 111 | 89; 82; 193 | 6.9 to 7.3 | 8.8 to 9.1 |
| 0.6.0, second | 473 | 563; 581; 424 | 521; 1,291; 728 | 492; 430; 430 | 6.6 to 9.1 | 13 to 30 |
| 1b133be9, second | 9 | 194; 188; 153 | 223; 77; 166 | 88; 83; 182 | 6.8 to 7.1 | 8.7 to 9.6 |
| 0.6.0, third | 213 | 449; 394; 387 | 328; 252; 937 | 348; 260; 340 | 7.5 to 9.5 | 9 to 21 |
| 1b133be9, third | 296 | 301; 266; 229 | 295; 131; 232 | 93; 89; 260 | 5.6 to 7.0 | 11 to 29 |

In the quiet runs, the median request of all classes took 5.4 to 5.9 ms, against 4.7 to 5.1 ms in 0.6.0.

### What stands in the way now
- With no outage, the median worker starts at 30 ms and has judged its store at 76. The last one makes its first commit at 136 ms, which is already past the target. It was last because it waited 37 ms longer for a core.
- After a long outage, the median worker needs 200 ms for its 2,200 waiting sessions. That is 91 µs each, against the kernel's 37, and the workers compute or send for 79% of the time.
- In an upgrade the last first commit comes at 50 ms, and the round trip of 30 ms brings that to the target itself. The third upgrade of every run took over twice as long as the others, with `nagle` or `upload` last. That was not traced, and nor was the upgrade's longer backlog.
- A crash with a standby varies from 77 to 223 ms on a quiet host, and its median is above the last table's 118. In the worst crash of the second and third runs, the last class was `churn`, whose new connections were not traced.

### The other scenarios
These ran on 1b133be9 alone, with their files' own drains. Two scenarios with the same stolen time shared a run. [The million](million-sessions.md#with-the-shortlist-and-the-seal) has its own entry.

| Scenario | Fault | Resume p99.9 | Second reply p99 | Backlog p99 | New connections' p99 | Taken by the host, s |
|---|---|---|---|---|---|---|
| `wan` | Kill, 4 s | 1,057 | 1,589 | 3,604 | 983 | 97 |
| | Kill, 20 s | **1,195** | 3,703 | 7,668 | 2,490 | |
| `fleet-one-of-8` | Kill, 20 s | 507 | 1,114 | 3,441 | 358 | 97 |
| `wan-short-queue` | Kill, 4 s | 991 | 1,868 | 3,637 | 1,052 | 80 |
| | Kill, 20 s | **1,856** | 3,867 | 7,930 | 1,081 | |
| `kill-one-address` | Kill, 4 s | **2,881** | 582 | 1,524 | 2,948 | 80 |
| The same again | Kill, 4 s | **2,555** | 664 | 1,573 | 2,425 | 498 |
| `400k` | Kill, 4 s | **2,261** | 1,753 | 2,654 | 3,736 | 498 |
| | Upgrade | **2,765** | 1,638 | 2,851 | 3,539 | |
| `redial-tls` | Kill, 15 s | **Never** | 16,453 | | 46,551 | 237 |

None lost a session, and only `redial-tls` broke a promise.

- After 20 s, `wan`'s card terminals resumed in 1,065 ms or less, and `nagle` missed the required 1,090.
- While one of eight hosts recovered, the p99 of the other seven's requests was 145 ms, against 75 ms before the fault.
- **`kill-one-address` has regressed** from 387 and 530 ms at 6e53f70f. In both runs the figure is that of `churn`, which now equals the wait of new connections at that address. The next slowest class took 432 and 523 ms, as before. The cause was not sought.
- In `400k`'s upgrade, the median and the last worker had served their waiting sessions at 100 and 276 ms, yet `churn`, `upload` and `nagle` waited over 2 s. The last splice took 10.7 s. The drill also reported that the old gateway was still there 10 s after SIGTERM.
  A run of dc15c0ed had resumed in 1,711 ms after the kill and 3,879 ms in the upgrade.
- **`redial-tls` does not clear.** Of 21,931 waiting terminals, 20,246 never had a reply. The drill counted 28,249 violations of promise 3, all for connections that were still unconnected at its end, and none of any other promise.
  Of the other connections, 14,829 closed in order, 259,897 were left by their terminals, and 505 were reset in the handshake. The p99 was already 1.7 s before the fault, and [the drill's own terminals fall behind](redials.md#at-full-size).

### The switch by every route
These are single runs of `bench/switch ROUTE --steady-s 1 --gap-s 5 --faults kill-logic:1 standby upgrade kill:20` on 1b133be9. None lost a session or had a wrong payment. The faults' figures are p99.9 in ms, and the cores were measured over one second.
**The host starved five of the six runs,** which each used about 290 to 420 s of processor time. So the last two rows differ from the others in more than their route.

| Route | Taken by the host, s | Logic killed | Standby | Upgrade | Kill, 20 s | Its backlog p99 | Cores of the parts, and of all | Steady p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| `steps` | 175 | | 309 | 484 | 2,415 | 5,499 | 3.8, 3.8 | 72 / 111 |
| `java` | 180 | | 661 | 640 | 2,421 | 7,337 | 4.3, 4.3 | 59 / 81 |
| `front` | 297 | 632 | 1,480 | 641 | 2,347 | 10,027 | 4.3, 5.3 | 75 / 107 |
| `http` | 330 | 159 | 160 | **5,122** | 1,552 | 3,238 | 3.7, 4.6 | 15 / 27 |
| `tcp` | 84 | 256 | 112 | 276 | 1,249 | 2,304 | 3.7, 4.5 | 8 / 17 |
| `steps`, 12 parts | 0.6 | | 173 | 128 | 924 | 1,897 | 5.1, 5.1 | 21 / 32 |
| Target | | | 230 | 230 | 1,090 | 5,000 | | |

Only the run with 12 parts meets every target. On a quiet host, earlier commits with eight parts took 170, 170 and 1,250 ms on `steps`, and 470, 440 and 3,600 ms on `netty`, which was not run again.
The median wait in `http`'s upgrade was 1.7 s, against 42 ms in the crash just before it. That may be the host or a fault of the front. It was not traced, and six more upgrades on a quiet host took 60 to 80 ms. An earlier run of `http`, from before early replies, had 80, 160, 190 and 1,500 ms for the four faults, and one of `tcp` had 110, 150, 250 and 1,250.

The same code then ran with eight parts on a quiet host, which took under 1 s from each run. None lost a session or had a wrong payment. Steps and HTTP meet all their targets there, steps only just.

| Route | Logic killed | Standby | Upgrade | Kill, 20 s | Its backlog p99 |
|---|---|---|---|---|---|
| `steps` | | 170 | 120 | 1,060 | 2,170 |
| `java` | | 180 | 130 | **1,650** | 3,010 |
| `front` | 140 | 180 | 110 | **1,160** | 2,630 |
| `http`, two runs | 90; 70 | 60; 60 | 70; 60 | 970; 860 | 1,890; 1,850 |
| `http`, four upgrades | | | 70, 80, 70, 60 | | |

`experiments/back-ends/cpu.py 5000` ran once, on a quiet host. A payment cost one part 103 µs over TCP, 100 over HTTP and 87 with a volatile store, against HAProxy's 46.
