# The shortlist

## Problem
The worst collapses of 0.6.0 came from [the order of connections](order-of-connections.md), and not from load. With no fault, the main job behind one address could not take 180 new connections a second.
These figures are from the drill on a quiet machine with 16 cores for the gateway. Outages last 4 s.

| Case | 0.6.0 | Runs |
|---|---|---|
| One address, 380 dials a second: p50, p99 | 1.8 to 1.9 s, 6.2 to 6.6 s | 3 |
| Four addresses, 5,000 dials a second | 1.9 to 2.7 s, 7.8 to 8.8 s | 3 |
| The same dials on 250 addresses | 5 ms, 38 ms | 1 |
| 60,000 connections at once | 8.4 to 9.6 s, 10.4 to 12.5 s | 3 |
| One address: resume p99.9 | 3.3 s | 2 |
| One address: `card` p99 with no fault | 91 to 124 ms | 6 |

Each worker surveyed every session of a new connection's address, with a system call for each that waited, up to 190,000 a second. And once a queue had formed, each connection waited for its predecessor's sync in another worker.

## Two designs
**A board.** With each durable batch, a worker publishes in shared memory a time before which it has handled all input, and the exceptions by address. A new connection reads that with no system call. [A prototype](experiments/order-board/README.md) gave
12 to 13 ms for the first row's p99, 19 ms for the second's, 1.6 to 1.8 s for the storm, and 0.52 and 0.96 s for the resume. With no order at all the storm took 1.3 s.

But a worker can speak only of what it has accepted and polled. The prototype ignored all of these, each of which the filter sees and the rule covers:

- Input that an outage or a late ACK has kept [in the peer's own buffer](peers-backlog.md).
- Connections from an outage, those of a listener that has closed, and those whose last ACK a full listen queue has dropped.
- Streams, bare sessions and workers of 0.6.0, which publish nothing. So a board also has to know that none of those exists.
- A dead worker, which held back every address.

To finish it, all of the surveys had to stay behind it as a fallback, with a second set of rules for when to trust the board. Those cases are the crashes, which is when the order matters.

**A shortlist.** The filter keeps a second list for each address, of the sessions that may have input. A survey strikes each session that it finds *quiet*, and the session's next event of any kind lists it again. So a survey returns exactly what it
did, and its time follows the sessions that have been active since the last one. A host with no new connections strikes nothing, and its requests pay one comparison. The rule, its limit, the marks, steps, Streams, dead workers and old libraries
needed no change. The price is that a group of new connections makes a few calls where the board makes none, and about 120 bytes for each of `max_sessions`.

The shortlist was chosen, since its safety rests on one property of one function: nothing that `is_quiet()` can have input before its entry changes.

Two other ways were only thought through. A count of waiting sessions for each address and millisecond needs no survey, but a backlog ends by a time-out, with no event to lower the count. A bitmap over the roll needs no new numbers, but a survey still reads a word for every 64 idle sessions.

## What the list has to get right
- **A line that is on its way looks like one that has been struck.** Surveys note gaps in the numbers. That was harmless while a line lived for a minute, but now it can be struck a microsecond after its neighbour took a lower number. So a page counts the lines that have been written, and a survey notes gaps only if that equals the last number.
- **Listing must not fail,** since the payment would then be invisible. So the map is allocated beforehand.
- **A gap is lost with its line.** An upload that is never quiet would have hundreds of millions of struck numbers behind it after an hour. A survey therefore moves a line that is a million numbers old to the page's end.
- **A move of the table renumbers the list,** so a survey's place carries the table's generation.
- **The roll stays,** although it now only numbers the connections. A daemon of 0.6.0 copies it at a rollback. Without one it would make its own, and forget every debt.

## The queue
The list alone cured nothing at full size: the dials' median was still 1.8 to 1.9 s in six runs, on a host that was short of CPU. That was repeated on four crowded cores, with 8 or 16 workers and 2,000 or 3,000 dials a second at one address, and traced by a log of
each turn and of whom it waited for. Each row adds to the last. They are single runs on a machine whose load was 38 to 58 on 32 cores, so only large differences count.

| Change | Dials' median |
|---|---|
| The shortlist, 64 sessions to a call, and a worker's chain served within one turn of its loop | 1.3 and 1.7 s |
| A worker that waits looks at one connection and not at 64, and sleeps while it is far back | 1.4 s |
| A connection that speaks late joins the last survey, if it opened before those that wait | 1.6 s, with 223 surveys in place of 535 |
| A run lasts 1 s or 1,000 connections, and not 0.1 s | 1.7 and 1.3 s |
| [A busy worker withdraws its debts](bugs/DR20-busy-worker-keeps-its-debts.md) | 1.4 and 0.75 s |
| A connection that opened before one that has had its turn, or 20 ms before a survey that found nothing older, needs no survey, and waits for none. Surveys may take a quarter of the time, and not a ninth. | **11 and 3.4 ms** |

The last row does not show that the others were needless. Each removed a stall that the log had shown: 0.4 s for a debt, and about 80 ms for each change of worker, which left a run of 0.1 s no time to catch up.
But the collapse had a trigger. Needless surveys, and the rests between them, kept first requests waiting for over 0.2 s. Such a late ACK starts a backlog, and a terminal without timestamps then took 1.9 s to show that it had no more. Its whole address waited for that.

My wrong guess was that the steady 1.8 s was a chain of syncs across workers. Runs had already cured that.

Two ideas had failed with the board. Always dealing in runs piled a NAT's sessions on a few workers, and their resume took 9.8 s. Ignoring input under 50 ms old weakens the rule, and did not cure the surveys.

## At full size
These are the scenarios of `bench/scenarios` on the quiet machine, with 16 cores for the gateway. No session was lost. The shortlist's figures are of two runs of 6e53f70f, which also has early replies, except for one earlier run at four addresses. The other columns come from earlier series.

| Case | 0.6.0 | The board | The shortlist | Target |
|---|---|---|---|---|
| 5,000 dials a second at one address: p50, p99 | | | 4 ms, 15 and 20 ms | 25 ms |
| The same at four addresses | 1.9 to 2.7 s, 7.8 to 8.8 s | 5 ms, 19 ms | 4 ms, 13 ms | 25 ms |
| 60,000 connections at once | 8.4 to 9.6 s, 10.4 to 12.5 s | 1.1 s, 1.6 to 1.8 s | 1.2 and 1.5 s, **1.9 and 2.4 s** | 1.5 s |
| One address: resume p99.9 | 3.3 s | 0.52 and 0.96 s | 0.39 and 0.53 s | 1.5 times that of many addresses, which took 0.30 and 0.39 s |
| One address: new connections' first reply p99 after that outage | | | **2.4 and 2.2 s**, against 0.24 and 0.26 s at many addresses | |

The first series, without early replies, gave 16 and 17 ms for the dials and 2.0 s for the storm. One address resumed in 1.96 s, or 0.78 s without the class that keeps dialling, and many addresses in 0.39 s.

The drill's dialling terminals connect again as soon as they have their reply, and send when their next request is due. So unless they are behind, few of them form a chain. Terminals that send as they connect were not timed apart from the storm.

## What stands in the way
**After an outage, a new connection waits for its address's slowest backlog.** TCP cannot show which of a peer's queued bytes were written before the connection opened. At 0.4 of the main job behind one address, on a crowded machine, every class of
standing sessions resumed within 0.51 s. The connections from the outage took 3.4 s, and the uploads' and concentrators' backlogs took 3.2 s to drain. The board's 0.5 to 1 s came from not waiting for those.
[Rules that do not wait](marks-from-history.md) let reversals pass payments that are in order today, so that wait stays. The same holds after any stall of 0.2 s. `order_limit` bounds it, with marks.

**Card terminals at one address resume a third later than at many,** in 0.37 s against 0.28 s. In the first series they took twice the time. The likely cause is that each worker surveys some 30,000 waiting sessions meanwhile, at 2 to 4 µs each. That was not profiled. Putting a large survey off until the first replies have left should cure it.

**The storm takes 0.6 to 1.1 s more than with no order.** That was not traced. Connections that come before a survey has seen a crowd are dealt out at random, and each of those waits for a turn of another worker.

A Stream program still serves one connection of a queue in each transaction ([CL10](bugs/CL10-streams-behind-one-address-fall-behind.md)), and steps one in each step. The rule itself needs that.

## How it is tested
The protocol's simulation requires, after every event, that a quiet entry shows no input then or later, and finds two planted bugs. `quiet_test.cpp` requires the same of every combination of 15 facts, debts among them.
`engine-simulation --senders` runs the new queue, and finds three planted bugs in it. `tests/order/test_shortlist.py` has the list on the real kernel, and `tests/budgets` requires that 4,200 idle sessions add no call to a new connection.

`tests/finds/ledger/load.py terminals=900 seconds=20 longest=6 nat=30 drain=20` ran on ten fresh seeds, on four crowded cores and with no time of doubt: 321763, 479735, 566099, 657582, 697730, 735621, 740222, 837006, 838249, 921349.
In 1,690 cases a redial met waiting input, and none overtook it. Nine seeds had no breach. Seed 735621, with a round trip of 80 ms, had seven rows 6 s late after a lost copy of the store, five ages too low during a resize, and three waits of over 3 s.
Those were not traced, and the seed was not run on an older build.
