# Back ends for servers that nobody rewrites

[docs/back-ends.md](../docs/back-ends.md) is the manual. `apps/front/backend` has the code.

## The problem

Every route changed the server. Two ports showed what that costs: 264 new lines for a Go ISO 8583 server on PostgreSQL, and
107 for pymodbus on Redis. Neither lost a request, but the Go library opened its own listener and its sign-on state had to move
into the database. Most people who ask for this want only that TCP outlive a restart of the process behind a proxy.

## What the prototype showed

A relay of 392 lines on steps forwarded each message and committed its step with the reply. Each row is three runs of 500
terminals with 21 kills and 12 upgrades, and none dropped a terminal.

| A request that a dead process may have handled was | Replies | Posted twice | Unanswered |
|---|---|---|---|
| Repeated, marked as 0201 | 45,564 | 738, all marked | 0 |
| Never repeated | 38,328 | 0 | 942 |
| Repeated, to a unique key | 45,810 | 0 | 0 |
| POSTed with `Idempotency-Key` (four runs) | 51,422 | 0 | 0 |

So TCP never repeats by default: that loses only the replies that a crash loses without Holdfast. Unchanged MQTT brokers kept their
clients, but a run lost up to 10 of 10,000 messages and repeated up to 102, and a WebSocket server with compression kept no client.
So only requests and replies are promised. The prototype took 159 to 283 µs of CPU a request, against HAProxy's 68 to 81.

Three of its ideas failed. A silent extra connection could not tell a death from a hang-up, and cost 1,169 of 60,000 terminals.
Withholding the ACK until the reply cost one retransmission a request with a server of 0.5 s, and three with 2 s. Repeats without
a limit never stopped for a deadly request.

## Decisions

**The back ends sit directly on steps.** The workers' desk is a second scheduler with its own blame, and the engine's rules did
not reach it. Here a step is simply held from its request until its reply, and one loop serves all links. Only the rules know
what a link is: `Posts` and `Relay` do no I/O, and `backend-simulation` runs them against models of a server, with thirteen planted bugs.

**Boost.Beast parses HTTP, and nothing more of it is used.** It is headers only, so the packages gain no dependency and the
one build still runs on four distributions. One file includes it. libcurl would have been a new shared library on every host,
and it repeats a request on a stale connection by itself, which the count of tries would not see. It was not measured.

**The front logs what it sends.** The prototype took a step's second delivery as doubt. That puts in doubt each request that waited
for an absent server when the front died, so the first version here added a note for steps that were taken and not sent. It passed its
tests, and was wrong: the engine forgets an earlier process's counts after five minutes, and at a reboot. A request that was sent, and then
waited that long behind 1,024 others, would have been sent again. The counts exist for blame, where a loss is harmless. Now each turn of the loop writes
its requests to a ring of 65,536 entries before it sends them, in one call and with no sync. The ring knows since when it is complete,
and a message that arrived before then is in doubt. A table with a slot for each connection was the other way, but nothing tells the front when a
closed step is durable, and so when a slot is free.

**A transaction is bound to its link.** With only sign-ons restored, a Redis client in `MULTI` would have had the rest of its commands run at once
by the next server. Such a terminal is closed, as it would be without the front. The simulation then found that giving up the first
message of a transaction had the same effect.

**A hang-up needs evidence, and a death needs none.** Taking a death for a hang-up drops every terminal, while the reverse gives
one terminal a new link. So without a pidfile no link's end is passed on. With one, three facts must hold a second later: the file
names the same process, that has not begun to exit, and a new connection is accepted. The last is for a server that closes
everything and then takes long to exit. A pidfd was the first idea, but a process closes its sockets before its pidfd is readable.

**A failure counts only beside another request's success.** Otherwise a proxy's 503 during a restart, or a database's outage, would
use up the tries of every request. A broken connection always counts, since the request may be what kills the server. Those that
died with it twice are then spread out by chance, from the server's return.

**A new terminal's `opened` step waits for the greeting.** So the commit of that step is the fact that the terminal has been greeted,
and no flag in its state can race with a request's step.

**A late reply costs its link.** After a time-out nothing says whether the next message answers the old request or the new. Counting
owed replies would stall a terminal for good after one ignored request. The link is kept for the late reply until the next request comes.

**An unused HTTP connection is closed at once.** A server that serves one connection at a time would wait on it, and starve the
other parts.

**A dial is given up after four times the last one's length,** and at least 40 ms. A full accept queue drops SYNs, which TCP repeats only after a second.

**The library keeps descriptors back.** It admitted sessions up to the process's limit, which would leave a TCP back end no link for
any of them. `reserved_descriptors` is for that.

## Measurements

**Correctness.** [`storm.py`](experiments/back-ends/README.md) ran for a minute in each row, with 30 terminals at a time that pipeline, leave and dial again.
No reply was wrong, no message had two keys, no key had two messages, and every request in doubt was listed.

| Back end and parts | Kills and upgrades | Payments | Sent again | In doubt | Of those, never handled |
|---|---|---|---|---|---|
| HTTP, 1 | 65 | 94,064 | 150 | | |
| HTTP, 3 | 67 | 88,147 | 47 | | |
| TCP, 1 | 63 | 70,916 | 0 | 497 | 170 |
| TCP, 3 | 65 | 53,657 | 0 | 107 | 17 |
| TCP with TLS, 2 | 59 | 61,523 | 0 | 231 | 52 |

With TLS, 23 of 5,988 terminals were dropped before they had signed on. In a second run of 40 s all 14 such terminals had heard nothing,
which fits the known reset of a handshake that a crash interrupts.

**CPU for a payment,** in µs, from single runs of `cpu.py` with 1,000 terminals and one process.

| Machine and payments a second | HAProxy | HTTP | TCP | Of HTTP's: the back end's threads | The library's loop | The two that sync |
|---|---|---|---|---|---|---|
| Quiet, 5,000 | 51 | 262 | 255 | 71 | 120 | 71 |
| The same, with the store on tmpfs | | 229 | | 73 | 125 | 31 |
| Quiet, 625 | 102 | 675 | | 117 | 254 | 304 |
| Crowded, 5,000 | 41 and 49 | 139 to 148 | 136 | 43 | 75 | 21 |
| Crowded, 625 | 71 and 77 | 594 | | 112 | 235 | 247 |

So the target of twice HAProxy is missed, at five times. The back end's own threads cost 1.4 times HAProxy, and their profile is flat, with
over half in the kernel. The rest is the store and the filter's calls, which a batch shares. A crowded machine flatters the front, presumably because its batches are larger.
At 625 a second, which is one part's share of the switch, nearly every request and every reply has a batch and two syncs of its own.
A store on tmpfs saves only an eighth, so the next thing to try is fewer batches and fewer wakings of threads, and not a faster disk.

**Stalls,** as p99.9 in seconds, from `bench/switch` with 6,000 terminals, two parts and 1,000 payments a second on the same machine.
The first run of each pair shared four cores with busy loops.

| Fault | HTTP | TCP |
|---|---|---|
| The fronts are killed for 1 s | 0.66, 0.42 | 0.79, 0.53 |
| A standby takes over | 0.13, 0.06 | 0.29, 0.11 |
| An upgrade | 0.34, 0.06 | 0.57, 0.15 |
| The servers are killed for 1 s | 0.17, 0.07 | 0.26, 0.08 |

**At full size,** with 60,000 terminals, eight parts and 5,000 payments a second on 32 quiet cores, one run of each lost no session and got every payment right.

| Fault | Target | HTTP | TCP |
|---|---|---|---|
| The servers are killed for 1 s | 0.1 | 0.077 | 0.135 |
| The fronts are killed for 20 s | 1.09 | 1.207 | 1.716 |
| A standby takes over | 0.23 | 0.169 | 1.439 |
| An upgrade | 0.23 | 0.194 | 0.322 |
| The fronts' cores | | 4.4 | 4.7 |

That is 890 µs a payment. It is not the back end's: one part with 7,500 terminals and 625 a second took 0.57 cores on the route `steps`, 0.57 on `tcp` and 0.66 on `http`
under a profiler. `fdatasync` had 29% of the samples, and waking threads most of the rest, with 24% in `finish_task_switch` alone.

What holds a recovery up is CPU. While one part's 5,500 waiting terminals resumed over TCP, the library's loop was about 70% busy and so was the back end's, with
over half of that in `sendto` on loopback. Larger windows did not help. These are three kills each, at 2,500 payments a second on the crowded machine.

| Dials at once, steps in a turn, requests in flight | HTTP | TCP |
|---|---|---|
| 64, 256, the default | 1.49, 1.53, 1.43 | 2.02, 2.37, 2.69 |
| 512, 1,024, the default | 1.57, 1.53, 1.40 | 1.84, 1.97, 2.18 |
| 512, 4,096, four times the default | 1.42, 1.37, 1.21 | 8.98, 9.39, 5.07, which is not explained |

The standby's 1.4 s over TCP is not explained either. One part alone stalled for 0.10 and 0.11 s. A suspect is `connect()`, since 12,000 links from 127.0.0.1 and as many
in TIME-WAIT fill the half of the ports that it tries first. The other addresses now start at 4,000 links, which made no difference to one part.

With that change (e71fd1bd), three quiet runs at full size did not repeat the stall of 1.4 s, though one run before it is too few to prove the cause. Six takeovers by a standby had a p99.9 of 0.274, 0.217, 0.222,
0.231, 0.235 and 0.257 s. Three upgrades had 0.394, 0.330 and 0.369 s, and in the first the slowest terminal waited 1.79 s, which has not been traced. No session was lost, and every payment was right.

## Wrong guesses

- The simulation's first bound on repeats was `tries` plus one for each crash. Each front counts anew, and the manual now says so.
- A standby has a high-water mark before it can begin a step, so the first standby with a back end exited as it took over.
- A sign-on that timed out kept its link, like any request. Had the reply come late, later links would have lacked that sign-on.
- A kill of half the servers seemed to stall terminals for a second. That was the next fault, which began inside the first one's five seconds.

## Fewer wakings

A thread used to wait in `next()` for the back end's loop, and ring it. Steps now have a descriptor, and a turn takes its steps in one call and commits its replies in another. These are µs for a payment over TCP,
from `cpu.py` at 5,000 a second on a machine with a load of about 50, two runs each in turn. They were taken before [requests waited for their sync](bugs/TA8-request-leaves-before-it-is-stored.md).

| | All | The back end's threads | The library's loop | The threads that sync |
|---|---|---|---|---|
| HAProxy | 50, 50 | | | |
| Before | 228, 173 | 61, 49 | 108, 88 | 59, 36 |
| With the descriptor and batches | 197, 194 | 53, 46 | 101, 94 | 43, 54 |
| The same with a volatile store | 172, 161 | 52, 48 | 107, 97 | 13, 16 |

The thread that is gone had cost 5 to 9 µs, and the rest is within the noise. **So the targets of 2 and 1.3 times HAProxy are missed, at 3.9 and 3.3.** A profile says what stands in the way.

| Part of the library's loop | µs, of 94 |
|---|---|
| Calls to the filter, with the bare ACK that a request's commit sends | 26 |
| Sending the reply, with the terminal's side of the veth pair | 23 |
| Building batches | 14 |
| Sleeping and waking | 10 |
| Reading and framing | 8 |

The back end's own thread costs as much as all of HAProxy, although it does only the server's half. With the terminal's read and write that is 1.6 times, before any store. So 1.3 needs the links on the library's own loop,
and 2 needs that and no bare ACK. Holding a request's ACK for its reply, as a delayed ACK would, was not built: the request must be durable before it is sent, and the wire commits all that a batch has.

## Beside a recovery

The runs here are of one part with 7,500 terminals and 1,250 payments a second, killed for 10 s, on four cores of a machine with a load of 23 to 50. That leaves as many waiting as one of the switch's eight parts has after 20 s.
The loop's own time varied from 0.74 to 1.09 s between runs, so a log of when steps came out said more than the totals.

**The two threads were taking turns.** Over TCP the back end ran for 0.64 s and the loop for 1.08, and the resume took their sum. Every turn of the back end called the library, for steps, for each reply's send and for the fence, and so waited for the loop's lock. A dial needs two turns.

| Change | TCP | HTTP | RESP | What the log showed |
|---|---|---|---|---|
| None | 1.59 | 1.09 | 1.49 | |
| Sends wait for the commit, steps are asked for only after a ring, the fence needs no lock, and HTTP takes four steps for each link | 1.16, 1.07 | 1.05 | | The back end still stood for whole turns of the loop. |
| A visit to the library that has been slow goes to another thread | 1.09, 1.25 | | | A gap of 0.28 s, which was the roll call. |
| The roll call waits for the dials, and takes 32 terminals at a time | 1.31, 1.28 | 1.14, 1.35 | | Gaps of up to 0.3 s inside one visit. |
| A visit's calls pass in one pause of the loop | 1.24 | 1.31 | 1.14, 1.75, 1.53, against 1.85 and 1.89 without | None. Steps leave as fast as the loop reads requests. |

The last gaps came from the way that the loop gives way. It goes on once no thread has entered for 0.1 ms, so one preemption among a visit's thousand calls cost a turn of 40 ms. Only the second row's gain stands clear of the noise in these totals.

Running the visit on the loop's own thread would need no lock at all. But the links must stay off that thread: a dial and its request cost 85 µs, nearly all in the kernel, which is over half of what the loop spends on that terminal.

At full size on the quiet machine, one run over TCP with only the second row's change took 1.25 s after 20 s, against 2.06 before. That includes early replies and the library's other gains. A standby took 0.15, an upgrade 0.25, and a kill of the servers 0.11.
The back end's thread ran for 0.68 s of the 1.25, and the loop for 0.85. After the servers' kill it is the dials that take the time, since a part's 625 waiting terminals cost 50 to 70 ms. An absent server is now dialled every 4 ms in place of 10.

I took a backlog of 5 to 7 s over RESP for a fault of the rounds. It came from ending the run 3 s after the fault, and with 5 or 6 s it was 2.6 to 3.7 s.

## What a request costs

These are µs for a payment from `cpu.py`, at 5,000 a second, with a load of 18 to 30. HAProxy took 46 to 53 in the same hour.

| | TCP | HTTP | Volatile |
|---|---|---|---|
| Before | 218 | 208 | 175 |
| [Rounds](rounds.md) of 4 ms | 140, 136 | 144, 141 | 117, 117 |
| Four runs without the delayed ACK, on a busier machine | 149, 162, 152, 169 | | |
| Four with it, in turn with those | 120, 156, 139, 146 | | |
| Three more with it | 135, 136, 160 | | |
| The back end sleeps until the library rings, in turn with those | 127, 155, 151 | | |
| Rounds of 8 ms, in turn with those | 122, 131, 112 | | |

**A request's ACK waits for its reply,** for 40 ms at most. That saves a call and a packet, and took the loop from 90 to 76 µs. It applies only in rounds, so a lone client and a pipelining one never wait.
It is also only for `store_first`: a late ACK holds a Nagle sender's next message back, and a front with a back end has no time-out that could overtake that.

Letting the back end sleep through replies gained nothing, and costs a round. Longer rounds halve the cost at 625 a second, from 623 to 302 µs against HAProxy's 116, since a round costs about 0.9 ms whatever it holds. They would add to every reply and to each stall, so the default is the library's.

**The targets of 2 and 1.3 times HAProxy are missed.** The limit is a proxy's two reads and two writes, which is HAProxy's figure, with the filter on top. This is a profile with a volatile store, as shares of about 120 µs.

| Part | Share |
|---|---|
| The write to the terminal, with the filter, the commit and the terminal's side of the veth pair | 23% |
| The write to the server, with its side of loopback | 13% |
| Reads, polls, sleeps and locks in the kernel | 14% |
| Calls to the filter, for a request's [debt](debts.md) | 7% |
| The library, on both threads | 22% |
| `malloc`, copies and trees in the C and C++ libraries | 9% |
| The front's own code | 4% |
| The store's writer | 4% |

The kernel's part alone is 1.4 times HAProxy, so 1.3 is out of reach with any code in user space. For 2, a disk's syncs add 20 µs, which leaves less than 10 for all the rest. No function there has over 1.4%, and Beast's parser has 0.5%.
The next things to try are a request that stays in its session's input in place of a row of its own, and two declarations for a debt in place of three. `test_a_request_through_the_front` holds the counts.

## From the packages

[`test_packages.py`](experiments/back-ends/README.md) ran once on Linux 6.1 under systemd, with two instances of the shipped unit, through a kill and two upgrades of the front and a restart or kill of what stands behind it. It had `redis-cli` before Redis under Debian's own unit with two parts,
socat before nginx with a volatile store, and the shipped switch with two parts on one link. All three passed. Debian's unit makes the pidfile unreadable for the front, which then passed no hang-up on and said nothing. It now warns.
