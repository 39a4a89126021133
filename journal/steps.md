# Steps: whole messages, any thread, one atomic commit

## The problem

Real servers were put on 0.2.0 as a new user would do it. Each passed without a crash, and each was
wrong after one, with no error. These are earlier trials, with 300 terminals:

| Interface | Kills | Result |
|---|---|---|
| Netty's length-field decoder on a session's descriptor | 3 | 159 terminals hung, as the decoder had read ahead |
| Thrift's buffered transport | 3 | 183 hung |
| jPOS on drop-in sockets | 10 | 1,200 payments unanswered, 975 of them charged |
| jPOS with `receive()` and `reply(bytes, state)` on each connection | 10 | 2,681 of 23,390 reached the issuer twice |
| The same, not forwarding repeats | 10 | 120 never forwarded, and 794 approvals reversed |
| A prototype of steps under jPOS's multiplexer | 70 | 295,081 payments, each exactly once |

A reply for each connection fails because a payment touches two connections, and the forwarding was
not atomic with the consuming. The trials also found that state which dies with its session reverses
0 of 200 payments whose terminals hang up, that four processes on an issuer that allows one link
decline 75%, and that a thread for each session resumes 10,000 in 12 to 25 s, where a pool resumes
19,000 in under 3 s. So the unit had to be one event with effects on any connection, taken by any
thread, with a table that outlives sessions.

Steps are a `Handler` and a queue. The loop gained one interface, `Companion`, and the store two flags.

## Rows are saved as sessions

The plan was a tagged section with its own encoding, checkpoint and erasure. A row needs exactly what
a session has: an id, bytes, a deletion, and to be copied, encrypted, erased and followed by a standby.
So a row is a `SavedSession` with a flag, and none of that code changed. Rows never change in place,
which makes undoing a swap of pointers and gives a due step a stable id.

The price is size. 100,000 rows of 19 bytes took 1,014 bytes of memory each, and opened in 0.36 s
on a busy machine. Each costs about 290 bytes in every checkpoint, 152 of them a blank origin. That suits
payments in flight. A table of millions would need the section after all.

A row has no version record. A batch that changes a row therefore moves the store's mark, so an old
copy is recognised. Its rows are kept and marked stale: dropping them could lose a reversal, and
running them unmarked could repeat one.

## Where an uncommitted message lives

| Option | Why not, or why |
|---|---|
| Leave it in the session's input, with a list of those committed behind it | My first design. A session that ended during the outage shows no input, under TLS the stored input is ciphertext, and one slow step would keep all later card data from being erased. |
| Make it durable before giving it out | Two syncs and a bare acknowledgment for every request. The run without waiting, below, is nearly this. |
| Consume it at once, and put it in a row only if a batch starts before its commit | Chosen. A quick step writes nothing but its effects. |

A message row and its session are separate entries, so damage to the row alone would have left a silent
gap. I missed that at first. The session now counts its rows, and is reset if one is missing.

A step can thus be out before its message is durable, so a batch cannot count its deliveries. They are
counted in a mapped file that is never synced. The same notes find a step that kills the process. The
handler's rule, to blame whoever was running, would blame every step of the pool, so after three deaths
the suspects go one at a time.

## Conflicts are found at the commit

In the prototype, `take()` gave a row to the first caller and nothing to the second. If the first then
rolls back, the second has committed on a falsehood, and a shared counter loses updates. Locking rows
would be right, but it needs deadlock detection, and a Netty loop that holds two steps would wait for
itself. So reads are noted and checked under the queue's lock at the commit, and the loser comes again.
That costs nothing new, since any step may come again. With a time-out of 2 ms, about 4,000 of 35,000
payments lost the race in each of three runs through kills, and none was both approved and reversed.

## The hand-over between threads

The loop must keep running while every thread blocks on a database, so it has its own thread, and each
request crosses to a worker and back. Letting an idle worker run the loop would save that, and was not
built. Three rules keep the crossing cheap, and `experiments/steps/hand-over.patch` turns each off:

- **A batch waits for quick steps**, 0.5 ms at a time while commits keep coming, and 2 ms at most.
  Otherwise the message is saved in one batch and answered in the next. At first one wait in vain made
  the next 16 batches go without waiting. On a busy machine a late wake-up is common, and a profile at
  1,000 sessions showed the second syncs and bare acknowledgments: the calls to the filter were 21% of
  the time, against the handler's 12%. The loop now waits unless steps usually take 0.4 ms.
- **One thread takes all quick steps.** A thread wakes another only while steps usually take over
  25 µs, and the loop wakes one more each millisecond that steps are left.
- **During a sync, quick steps gather**, so that there is one wake-up for a batch.

What each rule gains by itself has not been timed. `bench/interfaces/run` has so far run only on busy
machines, so these ratios to the C++ handler's CPU for a request are trials, and settle nothing:

| Build | Sessions | C++ steps | Others |
|---|---|---|---|
| The first, without the last rule and with the 16 batches | 1, 1,000 and 60,000 | 1.41, 1.46 and 1.28 | Java 1.49, 1.35 and 1.41 |
| With all three rules, and the 16 batches | 1,000 | 1.45 | Eight threads 1.26, C 1.31, Python 1.66 |
| The present | 1,000 | 1.03 | Eight threads 0.91, C 0.99, Python 1.08 |
| The present | 1 | 1.36, 1.40 and 1.99 | Java 1.78 and Netty 2.31, in the run that gave 1.99 |

One session is the worst case. The loop sleeps three times for a request where a handler's sleeps
twice, and the worker once.

It was then run on an idle 32-core AMD EPYC virtual machine, with `--warm-up 6 --seconds 3`. Each
figure is from one run, and all are within the goal of 1.5:

| Sessions | The handler's CPU for a request | C++ steps | Java | Netty |
|---|---|---|---|---|
| 1 | 149 µs | 1.22 | 1.34 | 1.41 |
| 1,000 | 21 µs | 0.98 | 0.98 | 0.99 |
| 60,000 | 55 µs | 1.14 | 1.15 | Not run |

## An upstream cannot wait its turn

With one queue and one step out for each connection, the issuer's link got one step for each lap of the
queue. Behind a backlog of 15,000 terminals its answers starved, and the Java switch made 14,000 needless
reversals at 60,000 sessions. Upstreams' steps now go first, eight to one so that a flood cannot starve
the terminals, and a due step waits for the upstream's earlier messages.

## What a peer never acknowledged

The stored output already has the bytes, so the session notes only where each message ends, and output
is dropped at those ends. The note is written whole with each change. With the usual question to the
kernel every 250 ms, a link with 10,000 messages a second would have written 40 KB in each batch, so it
asks once the note has doubled. A link that has ended stays in the store until its closed step commits,
which needed no second place for that list. Linux ignores the ACK field of a RST, so a peer that resets
within its delayed-acknowledgment time has its last message listed. My first test expected otherwise.

## Input that a descriptor cannot show

A resumed `Stream` may hold input from its row or from the outage. I looked for a way to make its socket
readable, and built none. TCP's poll wants a byte in the receive queue, and putting one there needs
`TCP_REPAIR` or a socket map, and so privileges. An entry in the error queue wakes every loop, but most
take it for a failure. A second descriptor for each session is what Netty's trial complained of. So the
stream says `readable()`, and `wants_write()` is true meanwhile, which gives any loop that honours it an
event at once. A loop that polls only for reading and asks neither still hung, so I looked again:

| Option | Why not, or why |
|---|---|
| `shutdown(SHUT_RD)` | It sends nothing and makes the socket readable, but for good, so a level-triggered loop spins. |
| Carry all but the last byte, and let the peer send that again | It costs every resume a round trip, and does nothing for input that is in the row. |
| The filter hands the new socket one byte | It alone would help a loop that knows nothing of this. It changes the splice and its offsets, and was not built. |
| Give out an epoll as the session's descriptor | An epoll is never writable, which breaks the loops of 0.2.0's manual. |
| **A second descriptor on request, `Stream::event_fd()`** | Chosen. It is an epoll with the socket alone, and is readable whenever `pump()` is due. Only those who ask pay the open file. |

The socket's own descriptor still does not show such input. The second one shows it because a newly
watched socket reports that it is writable, so with a full send buffer it waits until the peer reads or sends.

## Sharing the engine
Since 0.5.0 a thread takes its step from [the engine](engine.md) and commits it there, under one lock that the loop holds except while it sleeps. The earlier queue copied each connection's
state and kept a second table of changes, so that the loop could read and write meanwhile. Keeping that would have meant a second set of rules for conflicts and blame.

The first version made Python and Netty twice as dear. The likely reason is that their threads could not run during the loop's turn, so most commits missed the 2 ms that a batch waited, and
that waits for the lock made the steps look too slow to wait for. A batch now waits for up to 16 ms while commits keep coming, and the loop's time is left out of a step's. The two changes were not timed apart.
This is the CPU for a request at 1,000 sessions, in µs, with a load average near 50 on 32 cores:

| | Handler | C++ steps | Python | Netty |
|---|---|---|---|---|
| Before the engine | 24, 22 | 32, 25 | 40, 26 | 35, 36 |
| The first version | 23, 25 | 34, 33 | 64, 74 | 62, 66 |
| With the longer wait | 24, 26, 25 | 27, 29, 29 | 33, 42, 33 | 33, 31, 35 |

A loop that never sleeps also gives way to waiting threads, for as long as it last had the lock. That is a precaution for recoveries, and has not been timed by itself.
The Netty switch at 60,000 sessions, in one run each at a load average near 80, had no fault. Its p99.9 after the two kills and the upgrade was 7.6, 12.0 and 11.2 s before the
engine, and 10.5, 13.2 and 11.2 s on it. Only an idle machine can show whether that is a difference.

The framing function runs under the lock. Python's calls keep the interpreter's lock to save time, which could deadlock with a framing that is written in Python, so with one they give it up.
