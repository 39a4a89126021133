# The dying predecessor

**Problem.** A crash with a standby usually stalled the terminals for 0.25 s, but sometimes for 0.7 to 1.1 s. [Since 0.3.0](failover.md), each successor keeps the process that it follows on
one core, so that closing 3,750 sockets does not compete with splicing them. All successors choose the same core. One that happened to be there too got a ninth of it
with 8 workers: it ran for 75 ms, and was queued for 608.

**Decision.** A successor gives its predecessor `SCHED_IDLE` until it has spliced its sessions, and steps off that core once, or keeps off it if there are eight or more. It does so only if it may raise the priority again.

## The options

The variants took turns, fault by fault, in the same runs. Figures are resume p99.9 in ms, and no session was lost. [`experiments/recovery-limit`](experiments/recovery-limit/README.md) has the patches.

| The predecessor is confined, and | 2 workers on 2 busy cores | 8 on 8 cores | 16 on 16, first set | 16 on 16, second set |
|---|---|---|---|---|
| Nothing else | 262, 404 | 221, 347, 715, 784 | 156, 174, 188, 197, 218, 246, 299, 311 | 145, 215, 229, 291, 1,060, 1,292 |
| It gets `SCHED_IDLE` | 102, 171 | 160, 192, 197, 313 | 139, 157, 182, 203, 205, 254, 337, 1,191 | 137, 199, 239, 447, 1,026, 1,244 |
| The successor keeps off that core throughout | 230, 380 | | 141, 149, 205, 207, 246, 248, 528, 653 | |
| Both of those | 411, 760 | | 158, 162, 165, 172, 173, 299, 360, 1,106 | |
| The successor steps off it once | | | | 154, 236, 270, 324, 996, 1,113 |
| **`SCHED_IDLE`, and it steps off once** | | | | **133, 139, 165, 203, 212, 303** |

On half of the second set's faults the host took much processor time away. Six more faults of that set had the chosen variant with the mirror's old comparison, and took 122, 129, 147, 160, 260 and 480.

A third set, on a quiet host, had twelve faults for each of three variants on 16 cores:

| The predecessor is confined, and | Median | Each fault |
|---|---|---|
| Nothing else | 182 | 143, 164, 166, 170, 172, 179, 184, 186, 195, 205, 207, 240 |
| The successor steps off the core once | 228 | 152, 169, 180, 182, 197, 201, 254, 262, 262, 270, 1,132, 1,138 |
| **`SCHED_IDLE`, and it steps off once** | **154** | 129, 129, 133, 137, 143, 152, 156, 166, 180, 189, **665**, **918** |

We had expected the 63% that `SCHED_IDLE` gains on 8 cores to hold at full size, and it did not. On 16 cores it gained nothing by itself, and 15% with the step. The step by itself lost, although we had meant it for
successors without the privilege. In the faults of over 0.6 s, the last worker had judged its sessions as early as in the others. The third set shows that only terminals which were making new connections waited
so long. That happened under the old code too, in 2 of 26 faults against 2 of 24 under the choice, so its cause is elsewhere.

`SCHED_IDLE` without the confinement took 517 and 935 ms on 8 cores. Keeping off the core throughout leaves a small host half of its cores long after the predecessor has gone: all sessions
were spliced after 1.5 to 2.4 s in place of 0.9 to 1.1.

## Why it is safe now

`SCHED_IDLE` [had lost before](failover.md), because it cannot be undone without a privilege, and on a saturated host a killed gateway was still there after 10 s. So the successor first raises
the thread's priority by one and puts it back, which needs the same right. The shipped units that have a standby grant it with `LimitNICE=-1`. Without it, the predecessor is only confined, as before.

A worker that is stopping may still have other stores to hand over, so only the thread of the store that it has given up is lowered. If the successor is killed meanwhile, the predecessor
stays as it is, as it always has with the confinement.

Where the two are in different control groups with the CPU controller, the groups' weights decide, and a policy counts for nothing. The predecessor then has all of its group's weight on one
core, against a sixteenth of the successor's. Stepping off does not depend on that, which is why it is there. This case has not been measured.

## At 400,000 sessions
An upgrade of 32 workers on 16 cores stalled terminals for 3.5 s, even with [the seal](seal.md). The last worker had computed for 0.34 s by the time that it had served its waiting sessions, and had waited 5.1 s for a core.
Its share of 6% ended at about the time when the predecessors were let go, so I take it to have been on their core. Why threads with `SCHED_IDLE` would starve it is not known.

Two changes were timed together. With eight cores or more, a successor now keeps off that core until it has spliced its sessions. And for the first 2 s of a hand-over, a worker makes no idle splices while a sibling is taking over.
These are single runs, in ms for the median and the last worker from the moment at which each holder has gone.

| | Judged | First commit | Waiting served | All spliced | Resume p99.9 |
|---|---|---|---|---|---|
| Before the seal | 174 / 1,524 | 232 / 2,134 | 243 / 5,620 | 4,228 / 7,618 | 3,879 |
| With it | 107 / 732 | 161 / 1,287 | 152 / 5,614 | 5,127 / 9,104 | 3,475 |
| And both changes | 80 / 140 | 98 / 163 | 88 / 152 | 5,897 / 9,209 | **1,933**, against a target of 250 |

So the successors' phases would now fit the target, and the stall that is left lies outside them. In the last two runs the drill also found that the old gateway had not ended in time.

A later build (0530f598), with the fixes to the sleepers and other changes, resumed in 934 ms, had its last first commit at 144 ms, and ended in time. I guessed that old workers, which are not kept off that core, starve there before their turn.
But a variant with no `SCHED_IDLE` where the successor keeps off took 1,380 ms, with its last first commit at 119. So the cause is still unknown. The idle splices, which take 9 s at about 150 µs each, are the next suspect.
