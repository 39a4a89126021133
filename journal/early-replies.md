# Early replies

After a long outage a waiting session cost its worker 120 µs, where the kernel needs 37 for a splice and an exchange. [The small cures](a-waiting-session.md) had left that cost spread thinly, and half of it was the socket.
So while the splice came before the reply, 2,200 waiting sessions on a core could not be answered in less than about 0.4 s. The filter already has the request in its copy, and can make segments. It now sends the reply too, and
the socket follows. [The architecture](../docs/architecture.md#early-replies) describes the result.

## The prototype

A model that had not written the product built a prototype on 0.6.0, and called an early reply a *relay*. With the real filter and no store, on 8 workers and 30,000 sessions, it measured these µs of CPU:

| For one session | Getting it | Reading, committing and sending | Total |
|---|---|---|---|
| A first reply by a splice | 46.9 | 44.7 | 91.6 |
| An early reply | 2.5 | 17.5 | 20.0 |
| An early reply, and the splice afterwards | 45.4 | 17.5 | 62.9 |
| A later reply by a live socket | | 23.2 | 23.2 |

Its drills had the same size, beside a busy machine. The figures are medians in seconds, of 1 to 7 kills.

| Link and outage | Form | First reply p99.9 | Second reply p99 | Backlog p99 | All spliced |
|---|---|---|---|---|---|
| Wide, 20 s | Splice first | 0.63 | 0.90 | 4.10 | 1.42 |
| | ACK, window and reply in one segment, under the meter | 0.64 | 0.62 | 3.18 | 2.92 |
| | The old ACK and a zero window, reopened after all first replies | 0.33 | 0.44 | 2.51 | 2.47 |
| Wide, none | Splice first | 0.30 | 0.27 | 0.52 | 0.74 |
| | Early | 0.19 | 0.06 | 0.20 | 1.12 |
| Shared, 8 s | Splice first | 1.13 | 2.15 | 5.08 | 0.81 |
| | One segment | 4.62 | 4.15 | 7.93 | 3.33 |
| | A zero window, spliced at once | 2.31 | 2.65 | 5.96 | 2.42 |
| | Early, until it finds the link narrow | 1.78 | 2.20 | 5.24 | 1.01 |

Every form lost on the shared link, and finding that out during the recovery cost 0.6 s. So the product replies early in a paced recovery only if the daemon already knows that the link is wide. Splicing straight after a reply
sent it twice, and a fixed time-out of 250 ms made 7,600 to 15,000 needless splices on 4 cores.

## The host's input rules

The copy is made below the firewall. A splice's SYN has to pass the rules, so until now a terminal that was blocked in an outage was not served. An early reply needs evidence of the same.

| Evidence | Verdict |
|---|---|
| The rules are unchanged since the session was live | Not built. Only nftables has a generation number. It misses ipsets, iptables-legacy, sets that the rules fill, routes and control groups, and a block from just before the crash. |
| The peer's own segment has passed them | Not built. The operator may block the terminal after its request has come. |
| A made SYN that the daemon's last input chain hands back with `dup` | Not built. It takes a second trip through the stack, and misses what TCP checks after netfilter, such as IPsec policies and systemd's `IPAddressDeny`. |
| **A made SYN that reaches the socket filter of one of Holdfast's sockets** | Chosen. That filter is the last gate before TCP, and the splice's SYN meets the same ones. It costs one more entry in a call and one local packet, and the listener has to open before the first reply. |

The witness has the SEQ that the splice's SYN will have, or a lower one, so conntrack takes that SYN for a repeat or a new start. Its number travels in the ACK field, which a SYN does not use. It has the priority of an unknown
segment, since the socket filters of earlier releases drop those without counting a bypass.

At first that one SYN covered the whole phase, and a later block or a rule that passes SYNs took effect only at the splice ([TB1](bugs/TB1-block-waits-for-the-splice.md), [TB2](bugs/TB2-rule-that-passes-syns.md)). These were weighed against that.

| Option | Verdict |
|---|---|
| Answer only the first request on the witness | Not built. Every second request would wait for a splice, which cost the second reply 240 ms after a long outage. |
| Let the peer's own segments go up | Not built. Conntrack sees no early reply, and would call their ACKs invalid. |
| A call for a new witness before each peek | Not built. It costs a clone of the call and a second look-up for each request. |
| **Each segment with new input becomes a witness where it stands** | Chosen. It is evidence from the moment at which a socket would have had it, and needs no clone. It has the last socket's numbers, which conntrack still has, and its own number as its TSval. |
| **Such a segment also goes ahead of the first SYN** | Chosen. After the SYN, conntrack could be in SYN_SENT, where an ACK is invalid. |

The first form refused a peek whose witness had not been noted yet, and a kernel test then failed once: a request's second segment was between the filter and the socket filter. Such a peek is now put off for up to 100 ms.
It also sent the segment without SYN after any outage, which [got innocent terminals banned](bugs/TC8-witness-gets-a-terminal-banned.md).

The first test of a block failed, and the product was right. Its rule came after `ct state established accept`. Conntrack keeps a reset connection for 10 s and takes a SYN for part of it, so that host also lets the splice through.

## Who has spoken

The prototype took every idle session too, and gave each a byte in the owner's shared page. That costs every stored session a call, the page is entered only after an RCU grace period, and its size could not change across an upgrade.
The product's filter writes a held or early session's id into a ring for its store when the peer first has something waiting, and the owner polls that ring once in each turn. An idle session costs nothing until its splice. One that
speaks meanwhile gets a zero window first, as in the outage. A lost entry only makes the session wait for its splice.

## The phase

- The filter commits, wakes the peer and writes each ACK with the code that it uses for a socket. The owner's peeks stand in for the socket's RCV.NXT.
- The bound counts from the first owner that took the session. Leaving the phase starts a new hold, and otherwise a crash loop could prolong a hold for ever with no socket.
- The phase's value has the low byte of `held`, and the table's label shows older daemons only that byte. A rollback to 0.6.0 would otherwise have taken the session for a refilled one.
- Entries have a fixed size, so the call socket's splitting for small MTUs still works. Each segment costs a copy of its datagram, so a datagram has eight replies.
- A store of up to 256 sessions is spliced in one step, as before.

## The simulation

Half of the drawn scenarios now reply early, with every fault. The new checks are the peer's MSS and window and a first flight, the bound, the witness, a full hold for a second outage, and the usual pace although early segments are lost.
Ten bugs are planted. Drawn schedules missed four of them in 100,000 seeds, so those have scenarios of their own.

The first 2 million schedules found one real bug, 13 times. The window's right edge was raised when the session was taken and not at each commit, so a peer stalled after 29 KB. That bug had also been what made one planted bug
look caught, which showed when it was fixed.

The filter loaded here on Linux 7.3, but not on 6.1 or 6.18, which allow eight frames on the stack. One function is now inlined.

Two of 600,000 later schedules reset a session, and there the model was wrong. After a table loss it presented output that a peek had shown to be acknowledged, and then saved a state without it. The library presents what it still has.

## What the main job gained

These are the medians of three runs of 6e53f70f by `bench/where-time-goes`, at full size on Linux 6.18, and no session was lost. [The third table](where-the-time-goes.md#with-early-replies) has every run.
The column before it is from earlier series: the code just before early replies (f92c0cdc) for the kill, and the second table for the rest. Other changes came in between, so not every difference is due to early replies.

| ms | Before | With early replies | Target |
|---|---|---|---|
| Resume p99.9, kill with no outage | 237 to 277 | 223 | 120 |
| Its second reply p99 | 205 to 246 | 90 | 127 |
| Its last splice | 500 to 680 | 887 | |
| Resume p99.9, crash with a standby | 139 | 118 | 90 |
| Its second reply p99 | 60 | 61 | 33 |
| Resume p99.9, upgrade | 145 | 126 | 80 |
| Resume p99.9, 20 s outage | 445 | **647** | 240 |
| The last worker has served its waiting sessions, in one run | 410 | 531 | |
| Its second reply p99 | 696 | 713 | 396 |
| Its backlog p99 | 3,850 | 4,030 | 2,000 |

**Only the kill's second reply meets its target, and the long outage has taken a step back.** What stands in the way:

- With no outage, the last worker has judged its store at 139 ms and answered its waiting sessions 52 ms later. The rest is the start and the work for each stored session, which early replies do not touch.
- After 20 s a waiting session still costs over 100 µs. On four shared cores, with 1,000 waiting sessions for each worker after 8 s, it cost about 30 to 45 µs of its loop. The prototype's
  best form kept the window shut until all first replies had left. That is not built, so on a wide link each early reply releases its terminal's backlog at once. We presumed that this was the cause, which [proved wrong](long-outage.md).

With early replies turned off in a paced recovery, the same commit resumed after 20 s in 501 ms, but its second reply took 950 ms. So they stay on.

The first full-size run had a pause of 30 ms before a hand-over's first background splice, and [DR3](bugs/DR3-new-connections-wait-for-idle-splices.md), by which new connections waited for the last splice. It resumed in 205 ms after a kill,
in 104 ms with a standby (528 once, for new connections), and in 1,727 ms after 20 s, again for new connections. Its second replies took 75, 54 and 623 ms.
A second run of the 20 s outage had DR3's fix, but its host took 300 to 470 s of processor time and judging was three times as slow. It resumed in 1,418 and 1,232 ms, with new connections no later than the rest, and lost no session.

## Allocations

Background steps of 32 splices cost allocations, since each step makes its own lists. With steps of 256, `tests/budgets` counted 23.9 for an idle session and 33.5 for a waiting one. With 32 it counted up to 26.2 and 38.6.
The budget of 38.5 then failed in 9 of 14 runs on a quiet machine, and had passed on a busy one, because the test allows a slow run more. With nothing allowed for time, the counts are 27.8 to 27.9 and 40.2 to 40.3 in nine runs of each.
So the budgets went to 28 and 40. Sizing each step's lists once won back only 0.5. A count by caller then showed a hash node for each session in each of two judgments, which now share an arena.
With that and the lists of evictions, the counts with nothing allowed for time are 24.5 and 34.2 to 36.7, and the budgets are 25 and 38 again.

## Not done

- On a saturated link the prototype lost 2 of 3,600 sessions, and that has not been traced. The product does not reply early in a paced recovery on such a link. The prototype also lacked a new hold and the timer's repeats, which the product has.
- [The next entry](long-outage.md) has what a waiting session's time was really spent on, and why the window is not kept shut.
