# What a waiting session costs, and how that is kept

After an outage, 0.6.0 spent 112 to 128 µs of a worker's loop on each session whose peer was waiting. The kernel alone needs 37 µs for a splice and an
exchange. A study of the main job at half size, by a model that had not written the code, split that up:

| µs of the loop's CPU | Waiting | Idle |
|---|---|---|
| bind and connect | 26 | 29 |
| The socket, its options and epoll | 18 | 18 |
| `arm` and `settle` | 8 | 8 |
| Fetching input, or asking for it | 5 | 4 |
| Reading and handling, of which 18 is two single calls for the order | 29 to 34 | |
| Saving and committing | 9 to 12 | |
| Sending | 12 to 14 | |
| The rest | 7 | 6 |

The last replies were not last because of that sum. They had met [the bulk lane](bugs/SP1-small-request-waits-behind-uploads.md),
[a dead owner's debt](bugs/SP2-dead-owners-debt-waits-for-a-sweep.md) or [their own splice](bugs/SP3-segment-crosses-its-splice.md).

## What each change gained by itself

The counts come from `tests/budgets`, with 750 sessions. Each change is a commit of its own.

| Change | Before | After |
|---|---|---|
| Short reads stay in the quick lane | The rest of a request waited 70 to 290 ms | It is read in the same turn |
| Carried input is read without its socket | 2 empty `recv` for a waiting session | None |
| Reads share their question to the filter | 3.2 datagrams for a waiting session, and 1.1 for an idle one | 0.23 and 0.12 |
| The filter forgives a dead owner's debt | At the next sweep, up to 3 s later | At the next look |
| A crossed splice is redone | The peer's time-out, 200 ms or more | One more splice |
| The first reply carries window and ACK | 3 packets, unpaced | 1 |

A single call to the filter is two system calls, so apart from batches a waiting session now costs the loop 16 where it cost 24.

## What the main job gained

The six changes were timed only together, at full size on 32 cores, in one run of each case. The baseline is [the first table](where-the-time-goes.md), from another machine of the same kind.

| Resume p99.9 of each fault, in ms | Before | After |
|---|---|---|
| After 20 s | 550, 547 | 512, 572 |
| A kill with no outage | 389, 370, 353, 373, 378 | 325, 313, 286, 416, 488 |
| A crash with a standby | 177, 215, 328, 235, 246 | 239, 178, 147, 250, 169 |

**After a long outage that is no gain beyond the noise.** The median worker took 307 ms from judging to its last waiting splice, against 333, and that is still about 140 µs for each
session. The medians of the other two cases fell by 13% and 24%, but two kills were slower than any before. In a later run of nine crashes, one still had only new connections late, at 592 ms.
So a dead owner's debt was not their only cause, and the other has not been traced.

A profile of the waiting splices, with 7,200 sessions on four overloaded cores, shows what stands in the way. No function has over 3.5% of the samples.

| The library and the server | Calls to the filter | `connect` | `send` | The socket's other calls | The rest |
|---|---|---|---|---|---|
| 40% | 20% | 16% | 12% | 9% | 3% |

The first share is spread thinly over functions that do little but touch one of a session's five objects for the first time. That calls for one record for each session, and for a reply that needs no socket.

## The order's questions

A read has to know when its input came, whether the peer has closed, and whether it is part of a backlog. That took two calls of `Op::look`, one straight after
the other. A third came 2 s after each resume, to see whether the peer's keep-alives were overdue. The study had missed that one.

| Option | Result |
|---|---|
| Return the answer with `settle`, or ask for a whole step just after it | The prototype did the second, and went from 112 to 91 µs. It is unsound. The session's stored output is written between the splice and the read, and can draw a RST from a peer that has hung up. Two tests of order failed on a like prototype for that reason. |
| One answer for both questions | Sound, and halves the calls. |
| **That, and one datagram for the next 64 readers, sent when the first of them is read** | Chosen. It follows the turn's writes, needs no new call format, and also serves any request that comes after a second's silence. |
| No call at all, by a word in shared memory that says who has been held up | Not built. The filter would have to keep that word for every way in which a backlog can begin. A lone request after a second's silence thus still makes one call. |

An answer from before a read is used only if it covers all that was read, so that the read could as well have happened then. It is asked for again in a new turn, or
after the 20 ms to which input is dated, since a slow handler may have run in between. A first design dropped stale answers and fell back to single calls. On paper that undid the batching on a
starved machine, which is where it matters, so the rest of the batch is asked for again instead.

## Debts

| Option | Result |
|---|---|
| Sweep as soon as an owner has recovered | Not built. A sweep reads the whole table, which takes a tenth of a second for the main job and grows with idle sessions, once for each worker. |
| The successor withdraws them | It cannot name them. They belong to sessions that its store has forgotten, or never had. |
| The filter searches its callers for the store's owner | Not built. It would walk 4,160 places for each debt in a survey. |
| **A map from each store to its recovered owner** | Chosen. A lost or stale entry only leaves the debt to the sweep. |

The model shows why the debt must be read before the heir is found alive. In the other order, the heir can die, its successor can repeat the debt, and the filter
forgives that. It also shows that having named its debts is not enough, since a library does so whenever the filter has missed a word, even before it has loaded its store.

## One packet

A reopening is sent ahead of the ACK because lwIP aborts otherwise. The prototype left that out for any peer with timestamps, but lwIP can be built with them. The product
does so only if the SYN's options are in Linux's order, or the peer has retransmitted twice behind the zero window, and never once it has probed with a byte.

The prototype also kept `settle` from reopening the window for a request that is under 100 ms old. That packet stays, since the peer may have the second half of
its request ready. Under the pacer nothing changes, because a reply with an open window releases a backlog that delays the other first replies.

In 2 million schedules of the simulation, the old protocol lost 4,341 sessions to lost packets, and the new one 4,345. Both failed [the same two](bugs/SP4-echo-undoes-a-time-out-after-a-table-loss.md).

## The batched calls stay apart

The study proposed merging six batched calls into two, for an estimated 8 µs. Under `strace -T` on a busy machine, an entry takes this long, as the median of two runs' datagrams:

| `describe` | `owe` | `arm` | `settle` | `fetch` | `look` | `update` |
|---|---|---|---|---|---|---|
| 1.3 to 2.5 µs | 1.1 | 1.8 to 1.9 | 1.5 to 1.8 | 3.3 | 2.0 | 2.3 to 3.1 |

Only two pairs have nothing between them that the library must do: `owe` and `arm`, and `settle` and `fetch`. Merging both would save less than those entries' 4.4 µs, since
the input has to be copied anyway. It would need a second call format beside the one that a library of 0.6.0 uses during an upgrade.

## Budgets

`tests/budgets` runs the reference gateway under `strace`, which sees every system call, also one that no list of wrappers would have foreseen. To be proof against the clock:

- Requests and connections come one at a time, which is the worst batching.
- Calls that only sleep, wake or run a timer are not counted, and neither are the questions about what is acknowledged.
- An idle gateway allocates about 100 times a second, so each second of a run is allowed 300.
- Packets are counted with a scripted peer, which never retransmits, and without the timer's probes.

With the test, the daemon and the gateway on one core beside two busy loops, no count of calls moved by more than 0.1 for a session, except a request's one `look`, which came to its budget.

They also show what is left. A new connection makes 9 datagrams and 13 `getsockopt`, and a waiting session declares its debt up to five times.
