# The long outage

With [early replies](early-replies.md), the main job resumed after 20 s in 0.65 s, against 0.45 s before them and a target of 0.24 s. Its second reply took 0.71 s, and its backlog 4.0 s. The guess was that each early reply opens
its window, and that the backlog then competes with the other first replies. That was mostly wrong.

An eighth of the job, on four shared cores, showed the same figures in the same proportions. The counts below are from there, with 4,400 waiting sessions. Its times vary by half with the machine's other load, so they only ranked the causes.

## What was found

| Cause | How it showed | Cure | What it gained by itself |
|---|---|---|---|
| A first reply was three packets. A peer that retries gets its zero window from past our output, and the reply's lower SEQ could then not carry the window. | The profile, and 9,700 reopenings | Linux takes a window with any ACK that moves, so it gets the reply alone. If the guess at its stack is wrong, the timer repeats the window. | With the next row: reopenings 9,732 to 1,057 |
| The timer then repeated that window, since only the ACK of a second reply confirmed it. | 9,594 repeats, and the daemon had 13% of the cores | New input with an ACK for the reply confirms it too. | Repeats 9,594 to 777, and other ACKs 16,890 to 8,114 |
| The rest of a split request queued behind every backlog. | `nagle` was 130 to 170 ms later than the other classes | A line that has committed input and sent nothing is read first. The backlog's steps start at 32 lines and double, up to 1,024. | `nagle` within 10 ms of `card` in most runs |
| Receive steering sent a witness to another core, where it raced its peek. The loser is spliced. | Read in the code, after a test had failed for a like race | It stays on the caller's core, as a splice's handshake does. | Not timed alone |
| A download whose peer had acknowledged all that was stored counted as idle. Its application waited for room, and it was spliced last. | A trace of one stall of 280 ms, among 16 faults | A session with 64 KiB of stored output gets its socket at once. | `test_a_long_reply_goes_on_at_once...` hung before |

The slow hand-overs of `upload` did not recur in 28 faults, where it ended within about 20 ms of the other classes. Its traces show a first read of 16 KiB, and the rest in the bulk lane a turn or two later.
One upgrade at full size still had it last, at 202 ms, and that was not traced.

## Where a waiting session's time goes

After the first two cures it cost 87 µs on the shared cores. No part is large.

| The reply's packet | The engine and the store | The peer's next segments | The witness | Questions about order | The peek | Debts | The daemon | The rest |
|---|---|---|---|---|---|---|---|---|
| 22 | 17 | 10 | 7 | 6 | 5 | 4 | 4 | 12 |

- **The window is not kept shut.** That would save part of the 10 µs, since the peer still acknowledges the reply. It would add a reopening for each session, at the price of a packet, and delay every second reply by that pass.
- **The witness and the peek stay two calls.** The witness passes the rules only after its call has ended, so no peek in the same datagram can know of it. Both are already sent for up to 32 or 64 sessions at a time.
- Two thirds of the packet's cost come after the filter: the trip through the loopback device, the `dup` rule, the output path and the drill's router. Going round those would also go round the host's rules.

## At full size

`experiments/long-outage/shares.py` ran on a 32-core EPYC, under `perf`, and no session was lost. The first build had the first four cures but not the doubling steps. The second added those and [the shorter batches](#the-backlog).

| ms | 6e53f70f | First build | Second build | Target |
|---|---|---|---|---|
| Resume p99.9 | 672; 647; 573 | 853; 532 | 356; 676 | 240 |
| Of `card` | 532; 631; 410 | 412; 422 | 342; 356 | |
| Of `nagle` | | 606; 532 | 350; 365 | |
| Of `churn`, whose new connections were not traced | | 853; 420 | 336; 676 | |
| Second reply p99 | 713; 836; 557 | 496; 508 | 455; 471 | 375 |
| Backlog p99 | 4,030; 4,588; 3,834 | 4,063; 4,456 | 3,015; 3,047 | 2,000 |
| Of `card` | | 2,949; 3,310 | 2,163; 2,195 | |
| Of `upload` | | 6,600; 6,646 | 6,190; 6,305 | |

**No target is met.** The median worker has judged its store at 75 ms, and then needs 200 ms for its 2,200 waiting sessions, which is 90 µs each.

A passing queue takes the pacer's verdict of a wide link back, and the sessions that are taken meanwhile are spliced. The first build ignored such a queue. So did a variant of the second, which ran in turn with it and
gained nothing: 373 and 376 ms for the resume, 487 and 459 for the second reply, and 3,375 and 3,015 for the backlog. So that rule stays. These shares are of the first build.

| Per cent of the gateway's cores | Made packets and datagrams | User code | In the filter's calls | Arriving packets | Splices | Sockets and disk | Idle |
|---|---|---|---|---|---|---|---|
| 0.1 to 0.3 s | 27 | 22 | 20 | 14 | 0 | 2 | 3 |
| 0.4 to 2.0 s | 17 | 26 | 11 | 19 | 5 | 6 | 1 |
| 2.0 to 3.5 s | 3 | 18 | 2 | 12 | 2 | 12 | **40** |

## The backlog

An outage of 20 s leaves 1.1 million requests and 3.75 GB. The 350 sessions of `concentrator` and the bulk classes are 1% of those that wait, so the p99 is the time at which the crowd and its busiest cards are through.

- For the first 2 s the cores are full, and answer 300,000 to 330,000 requests a second. The crowd's 570,000, and the 29,000 a second that it adds, need 2.0 s at that rate. **So the target is the limit at today's cost of an exchange.**
- From then on the disk is full, at 6.5 to 7.4 Gbit/s, and all the bytes need 5 to 6 s. The cores idle, yet requests fall to 144,000 a second. That is one pipeline of each concentrator in 110 ms.

The second is [the bulk budget's known spiral](bulk-budget.md): a full disk lengthens the syncs, longer syncs raise the budget to 8 MiB, and every exchange waits for 16 such batches. Steering the budget at all times was tried and lost.
But a restart knows that a backlog is coming, and its first batches show the disk's own delay. So for a quarter of the outage's length, and 5 s at most, the budget follows the shortest sync since the start.
That took a second off the p99, and the uploads ended no later. The rounds are still longer than they need be, since even the least budget is too large for a sixteenth of the disk.

## TLS

With TLS 1.3 and an outage of 8 s, four runs of the eighth resumed in 314 to 364 ms. Clear text took 231 to 509 ms in five runs under other loads, after 8 or 20 s. It was not timed at full size.

## Still open

- Three runs with TLS, all under `perf` on the crowded machine, resumed in 790, 687 and 403 ms with second replies of 1.2 to 1.4 s, and one in clear text was as slow. Most of their sessions were spliced early. Four runs that logged why each session needed its socket
  did not show it again. A stall of the terminals would explain it, since a reply that is unacknowledged for 300 ms gets a socket, and so would a link that was not found wide.
- Early replies stay off in a paced recovery on a link that is not known to be wide. The switch and the redials would gain from them, but their replies would have to wait in the pacer's queue.
