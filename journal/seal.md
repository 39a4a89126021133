# The seal, and sessions that sleep

## The problem
A replacement answered nobody until it had loaded and judged every stored session, though fewer than a tenth of them were waiting. At full size the last worker had judged its store 139 ms after a kill, and the target for the whole resume is 120.

A profile of one cold worker with 3,750 sessions had 71 ms of processor time before its first commit. About 17 went to reading the store, 9 to making each session's line and slot, and 26 to the verdicts. Much of that was the memory: page faults took 21 ms,
7 of them in the file of version records, where nearly every session lies on a page that the worker has not touched yet.

## Why all were judged first
What one session is sent may follow from another's input. So a store that one record shows to be stale must not have acted for any session. A verdict can be put off only if something else shows that none will find the store stale.

## The options
| Design | Verdict |
|---|---|
| Make each verdict cheaper | [Done before](quick-start.md), for a tenth. It leaves the lines, the slots and the faults. |
| Read every record, and swap it only later | Not built. It pays the page faults, and stops no predecessor. |
| A new cell in the filter, swapped for each batch | The first model, which held over 12.6 million states. It needs a new filter, a daemon that clears the cell for older releases, and is lost with the table. |
| A new mark beside the others | The header has 248 places, and a store takes four. A fifth would bring evictions from 63 stores down to 50. |
| **The mark that names the last opening** | Chosen. It needs no new format, filter or daemon, and 0.6.0 breaks the seal just by serving. |

The marks already showed that a copy has every batch that was released. [The seal](../docs/ticket-format.md#the-seal) adds the two facts that they lacked. Every record admits the store, since an opening closes the seal only if it has judged all or found it closed.
And no other process can still confirm a version, since each looks at the seal after it has moved the mark, while a successor looks at the mark after it has taken the seal.

## What sleeps
A prototype kept lines and slots, and put off only the verdict. Here a sleeping session is just what the store has loaded. `Sessions::find()` wakes it with an ordinary verdict, so the rule for one session is unchanged, and the rest of the engine does not know of sleep.

The filter has no list of a store's waiting sessions. Its bells ring only for a held session, so they miss a request that the dead owner had read. The shortlist is by address, and keeps every session on a host with no new connections.
A ring that every request writes to would cost all workers a contended cache line. So the start asks the filter about each idle session, 64 to a call. That costs about a fifth of what a verdict did, and gives more than a list would:

- A session sleeps only if the wire's offsets equal the store's. So anything that has moved bytes in between, with or without marks, is found before the store acts.
- A session that has ended is closed at once, as before.
- The prototype's list missed sessions with stored output that was never sent, which then waited 0.39 and 1.05 s. Their offsets differ, so they stay awake.

The prototype's other hole was that stored sessions which had never spoken were offered as new, and 1,411 of 3,002 were reset. The same question now tells the library that their tickets are outstanding.

A late verdict must say what an early one would have said. My first version took a woken peer to have waited through the outage, so its fresh request was given the outage's age. It also judged
a link that had dialled in when the gateway looked it up, before the filter had been asked who waits. And it could not wake a session [while the table was lost](bugs/TC7-sleeper-seems-gone-in-a-table-loss.md).

`on_resume` is promised for every session before any other callback, so such a handler has no sleepers. Neither has a store with 256 idle sessions or fewer.

## The model
`tests/model/seal.pml` has two processes that share no lease, any saved state at each start, an eviction, and processes of 0.6.0. It holds over 18 million states with three batches, and the tests run it with two. It fails without each of ten parts of the rule. Another, to ask the filter after a seal was lost,
proved needless and was removed. The model also found two things that I had not seen.

- A process that was fenced between reading the seal and writing its token could close a seal that it had taken from its successor. An opening now asks the filter once after taking it.
- If 0.6.0 judges an accepted old copy and dies before its first batch, the seal is still closed. The right copy has all that was released, but a late verdict may then refuse a session whose last save was never confirmed. A full judging refuses it too. The model allows just that.

The engine's simulation runs with `--sleepers`, and fails if a late verdict finds a store stale. It did not catch two other planted bugs, a busy session that sleeps and a lookup that wakes nobody. The first only costs time there, and its programs cope with a send that is refused.
A kernel test covers the second.

## What it gains
These are ms of one worker's processor time by the end of each phase, with 3,750 sessions. Each is the median of two workers and five faults of the main job at an eighth of its size, in one run on a crowded machine.

| | Read | Loaded | Judged | First commit | µs for each stored session until judged |
|---|---|---|---|---|---|
| A kill, before | 11.2 | 25.7 | 52.0 | 71.3 | 13.9 |
| With sleepers | 10.9 | 22.6 | 32.3 | 43.6 | 8.6 |
| A standby, before | 5.6 | 19.0 | 32.0 | 51.5 | 8.5 |
| With sleepers | 4.3 | 13.6 | 21.9 | 28.0 | 5.8 |

The fifth hand-over of those runs stalled every class for 0.4 to 0.8 s, before and after, with the same phases as the others. I did not trace it, and it did not show at full size.

At full size, in ms for the median and the last worker. The first column is from [the last table](where-the-time-goes.md#with-early-replies), and the others are one run each. The host took 6% of the second run's time.
The third also has [the changes for a large hand-over](dying-predecessor.md#at-400000-sessions), a supervisor that reads its memory limit once and not twice for each worker, and other changes of that day. No session was lost.

| | Before | Sleepers | Later | Target |
|---|---|---|---|---|
| A kill: started | 31 / 38 | 22 / 27 | 21 / 27 | |
| Judged | 99 / 139 | 68 / 96 | 62 / 87 | |
| First commit | 129 / 167 | 89 / 112 | 77 / 113 | |
| Resume p99.9 | 219, 223, 236 | 219, 140, 175 | 167, 151, 131 | 120, **missed** |
| A standby: first commit | 68 / 98 | 44 / 71 | 34 / 50 | |
| Resume p99.9 | 113, 122, 118 | 90, 76, 87 | 81, 69 | 90 |
| An upgrade: first commit | 55 / 93 | 39 / 53 | 31 / 36 | |
| Resume p99.9 | 158, 126, 118 | 111, 251 | 76, 202 | 80, **missed** |

The third run's second replies after a kill had a p99 of 164 to 373 ms. That build still took woken sleepers for waiting peers, which probably prolonged the priority of first replies. After that fix (0530f598) they took 65, 94 and 70 ms.
That run's kills resumed in 152, 144 and 166 ms, its crash with a standby in 95, and its upgrades in 81 and 125. A variant that differs only in [the predecessor's priority](dying-predecessor.md#at-400000-sessions) had 168, 155 and 133, then 111, and 88 and 91. So the standby is at its target, and not safely within it.

The start's gain probably comes from the marks. A search for one used a compare-and-swap on every place that it passed, and a mark that is absent made that 248. It now reads them. That was not timed by itself.

## What stands in the way
- A cold worker begins at 21 ms, has read its store at 38, and has loaded it at 48. The supervisor makes 3,000 system calls before its second fork, of which 2,300 read the heads of 16 stores twice. Planning the workers from the preflight's reading would save
  about 2 ms, but could miss a store that a rival made in between.
- Every stored session is still rebuilt from its image, and described by the filter. Reading a shelf only when one of its sessions wakes would need the ticket and offsets in the shelf's index, and so a new format.
- Dropping the log's cached pages before the last batch is rewritten takes 4 ms. Only that batch's own pages have to go first, and the rest could wait for the eraser. That was not built.
- The slow upgrades had the same phases as the quick ones, and their last class was `upload`.
- An orderly stop with no standby erases the store under a new opening, which the seal does not name. The next start judges in full.
- With over 62 stores, the marks do not fit their 248 places. Some are then evicted at every batch, and the preflight reads those stores whole. `million.toml` has 64.

## A ticket that cannot be parsed

A second reader saw that sorting out the sleepers parsed each ticket with no catch, so one bad ticket in a sealed store would have cost a crash at the start. Such a session is now loaded at once, which reports the ticket and forgets
the session, as in a store without a seal. No test stages that.
