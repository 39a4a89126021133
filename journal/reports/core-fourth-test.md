# The core under load, and its last fixes

An independent test, by a model that had not written the code, at 82d184c. It ran in network namespaces on a very busy machine, with a load of 40 to 140 on 32 cores, and in guests on Linux 6.1 and 6.12.
I saw no wrong byte, no early ACK and no doubled payment. Causes were read in the code, and no cure was built. The finds are in order of weight.

## Q86. A slow neighbour resolution during a resume hangs the session

Forty terminals were on the host's own link. The gateway restarted, and two in three ARP requests or neighbour solicitations were lost for 6 s. Between one and seven terminals then got no reply, in two
runs over IPv4 and two of three over IPv6. A further run was cut short with no result. The sessions counted as live, but the host had only a listener's request socket on each flow, in SYN-RECV.
In the longest run they had neither a reply nor a reset after 100 s. With no loss all were served. 0.3.0 has it too. It also showed in all four guest runs of A12's case in IPv6 in which the recovery ended.
I infer, but did not trace, that an attempt's SYN waits in the neighbour's queue and outlives its socket, so that the replayed SYN of the peer reaches the listener. The script is `slow_neighbours.py`.

## Q82. The fix of K36 leaves a terminal behind a zero window

A terminal may repeat input that is already committed, because its ACK was lost or a paced recovery kept it back. If that happens while its first lost table is refilled, the late answer acknowledges everything
and shuts the window from a SEQ that is 63 past the output. Nothing notes that SEQ. The peer's SND.WL1 has moved there, so it ignores every reopening, and the filter leaves alone a peer that only acknowledges.
Linux then waits for its backed-off persist timer. Up to 11 of 1,500 terminals were hit in a round, in three runs, and the longest wait was 104 s. A stack that never probes should hang, which I did not try.
It first showed under load with no loss, as 25 waits, of which the four that I traced lasted about 41 s. Four rounds with no table loss and six with 0.3.0 were clean. The script is `late_answer_shuts_window.py`.

## Q83. A longer round trip makes a paced recovery crawl

There were 800 busy terminals on a link with no rate limit and no loss, and the gateway was away for 5 s. The round trip went from 30 to 50 ms just before it returned. First replies took up to 3 s, and the next
requests waited behind a zero window for up to 38.9 s, in two runs. With a steady 50 ms no wait reached 1 s. The panel never revises its least round trips, so the step looks like a queue, and the rate falls to its floor.
0.3.0 took 34.6 s. A load run on a starved host had waits of this shape too. Jitter alone cost 3.9 s once, and nothing when repeated. The script is `longer_round_trip.sh`.

## Q84. On Linux 6.1 a full ARP table cuts the gateway off from the filter

Calls to the filter go to 127.0.0.1. On 6.1 the loopback device's neighbour entry is evicted from a full table, and cannot be made again. So the fix of A12 does not work there. Its own test, which the project runs only on 6.12, failed.
With room for 32 entries, none of 200 terminals with a waiting request had resumed after 46 to 73 s, in three runs, where 6.12 took 4.7 s. Terminals behind a router suffer too, if others fill the table.
An upload, a new terminal and a restart all timed out while plain TCP worked, in two runs. A permanent entry for 0.0.0.0 on the loopback device cured both cases. They are in `guest.py`, which `in_guest` runs.

## Q80. Z20 remains for a terminal that is waiting for output

An IPv6 host has a management link with a default route. The service link goes down while replies are unacknowledged, the gateway restarts, and the link returns after the hold time. All five terminals were reset as `hold_expired`,
in two runs. By the code, the old socket's retransmission leaves by the management link, which then counts as the session's own. They survived without that route, the replies or the restart, and in IPv4. The script is `second_link_busy.py`.

## Q85. The fix of A10 does nothing when a starting daemon moves the table

The frozen filter reports a missed RST in the old table's ring, which a new daemon never reads. After a restart with another `max_sessions`, 2 to 9 of 1,500 aborted sessions stayed live, in each of four rounds, and 13 did in a load run.
None stayed after a reload, a table loss or a restart with the same size, in 13 rounds. So this is not the rare failure at a reload that A10 describes. The script is `aborts_in_a_resize.py`.

## Q81. G13 remains after many redials from a fixed port

With the daemon away, each ended session is queued for removal, even if a redial reuses its entry, and the queue forgets its oldest. Short sessions filled the table once, and then one terminal redialled `max_sessions` times.
With one session live, only 7 and 14 of 50 new terminals were served, in tables of 256 and 1,024. Without the redials all were. At real sizes it needs a long absence. The script is `leftovers_forgotten.py`.

## Q87. A12 remains if many terminals are switched off

On 6.12, with room for 32 neighbours and 40 of 200 terminals off, 6 and 8 of the others had not resumed after 46 s, in two runs. The table was full of unresolved entries. With none off, all resumed in 4 s. The case is in `guest.py`.

## What held

Six runs had 170,900 sessions, 562,352 replies, 59,285 payments and 52 episodes of faults. They used earlier testers' load and checkers, with new plans (`record/mine.py`) and my own checker (`record/promises.py`).
Two runs put table losses, resizes and restarts of the daemon into paced recoveries on a shared link of 60 Mbit/s. Others killed the daemon in a resize or a table loss, kept it away, or lost, doubled and reordered packets.
Many terminals aborted and redialled. My checker found Q85. It did not catch the gateway that commits early on purpose, which the earlier checker did, so the verdict on early ACKs rests on that one. The checkers also named these.

- A table loss reset 151 connections that had no version yet, which is K41.
- After one paced recovery, 34 replies to peers without timestamps took 3 to 13 s. In the one that I traced, the link dropped the request and a backed-off timer ran. Six waits of 3 to 5 s in the run with loss were not explained.
- Twelve retransmissions went unanswered, most of them around a resize or a table loss. One `on_close` did not say `finished` after a clean close and a redial.

| Fix | What I ran | Result |
|---|---|---|
| A12 | Its test, and my cases on both kernels | It holds in IPv4 on 6.12. See Q84, Q86 and Q87. |
| G12 | Its test, and restarts after table losses beside 300 owners | Served within 1 s. I did not try thousands. |
| G13 | Its tests, and my case | See Q81. |
| K22 | Its tests, and two earlier scripts with lwIP | It held. |
| K42, N71 | Only their own tests | They passed. |
| Z20 | The first script, and my case | The first passes. See Q80. |
| Z21, Z22, Z23 | The first scripts, and redials under load with no daemon | They held. |
| D4, Q21, Q22, Q26 | Their nine tests on 6.1, and my cases after a resize, a table loss and a resized restart | They held. |

## Leads that I had no time for

- Q86 may also hit terminals behind a router, if the router's own entry is slow to resolve at a restart, and upstreams.
- Q82 with lwIP or another stack that never probes.
- The daemon skips neighbours that call themselves IPv6 routers. Such peers resumed one table's worth every 30 s or so, in three runs.
- A keep-alive of the old socket may cause Q80 for idle terminals. An upgrade of the daemon that moves the table should cause Q85.
- I ran no more than about 4,000 sessions at once, no TLS, and the guard only on 6.1.
