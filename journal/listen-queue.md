# A listen queue for the outage

## The problem

A terminal that waits 2 s for its reply, closes and dials again leaves one connection with a request for every 2 s of an outage. The filter accepted them all.
With 30,000 busy terminals and 18 s, that made 330,000 connections, which [filled the table](bugs/DR2-left-connections-fill-the-table.md).
Each one then cost a splice, a version record, a place in a batch, a reply and a RST, or 0.3 to 0.9 ms, and the order of connections put all of an address's ahead of the one whose terminal still waited.
Terminals left connections faster than the workers served them, so [the overload never ended](bugs/GR2-redials-are-never-served.md).

The filter cannot tell which connections have been left. Linux keeps its FIN behind the request that we have not acknowledged, and behind a NAT a later connection may be a neighbour's.

A plain server has no such trouble, and was back within 1 s in the same trial. It accepts nothing while it is away, so its terminals' requests are never sent.

## Options

| Option | Verdict |
|---|---|
| A larger table | It ends the resets, and leaves the overload. |
| Shorter turns, and an address's connections to one worker in runs of 32 | The trial's patch. With 3,000 terminals, the last failure came 9 to 12 s after the return. |
| Give a left connection's request to the application with no socket | Not built. The 19,000 requests of each worker would still be stored and handled first, so each could take 50 µs in all. The table, the input copy and the back end would still fill, in proportion to the outage. |
| Reset the oldest unclaimed connections | A patient terminal's is among them, and it would lose its session. |
| Answer the SYN with a zero window | Not built. A closed Linux socket keeps its unsent request, and delivers it when the window opens, so the work only comes later. |
| Leave later SYNs unanswered, and wait for their repeats | A repeat comes up to 1 s after the return, and up to 16 s from a terminal that has dialled all through the outage. |
| **Keep later SYNs, and deliver them at the return** | Built. A terminal that has given up answers the SYN-ACK with a RST, which costs two packets and no request. The others have an ordinary handshake, need no splice, and are spread over the workers by the kernel. |

## How it works

The filter already noted every SYN among the half-open connections, and counted each service's inbound sessions. At each sweep the daemon tells it the count at which the queue is full: the sessions that stores have, and 4,096.
That is the length of a listener's queue by default, so up to there nothing has changed. The main job's 400 terminals that come and go never reach it. The limit stands while the daemon is away.

**A health check must still pass,** or a balancer would take the host's sessions elsewhere. So a full queue keeps only the SYNs of addresses whose input has waited in a held session.
They are an exact set. A bit for each of the roll's 65,536 pages would have taken a balancer for one of 30,000 busy terminals in more than a third of all outages.
With seven eighths of the table's room used, every SYN is kept, since the handshake would end in a RST.

**The daemon delivers the kept SYNs once the workers [are all back](bugs/GR10-one-worker-takes-an-outage.md).** Each comes in on its interface again, and meets the filter and the host's rules like the original.
The latest go first. One whose repeat is overdue has probably been given up, and only the latest 1,024 of those are delivered. That guess decides nothing but a wait, since a repeat is answered when it comes.

## Results

Each is one run on four cores of a crowded machine, with an outage of 18 s and a patience of 2 s unless it says otherwise. Only the large differences mean anything.

| Case | Result |
|---|---|
| 3,000 terminals with their own addresses, and four workers | The last failure came 1.0 s after the return. Before, none was answered in 30 s. |
| `redial.toml` at a scale of 0.1, before | All 3,000 busy terminals were lost. |
| The same with a queue of 8,192, and the old surveys | None was lost, and the resume p99.9 was 20.8 s. |
| The same with a queue of 4,096, and the shortlist | None was lost, and the resume p99.9 was 6.9 s. Its two workers each have eight times the queue that they would at full size. |
| An outage of 6 s on 50 addresses, with a queue of 400 | 4.1 s, and 15.8 s with 256 accepts a turn in place of 32 |
| The same with a queue of 100, and 256 accepts | 5.4 s |
| The same with a queue of 4,096 and early replies, on a machine that was twice as crowded | 8.4 s |
| 4,000 terminals dial in an outage | The four workers ended with 1,037 to 1,052 descriptors each. |

**At full size the overload did not clear** in the only run so far, at 7dea5002, on 32 cores that waited 110 to 390 s for their host in each run. The queue held in the outage, and 59,500 terminals were connected 2 s after the return.
But the 30,000 busy ones then got only 100 to 1,000 replies a second, and all were counted as lost. We did not see whether they were reset or only unfinished. At 15,000 dials a second the table would fill within 20 s.
In the same series new connections took 2.8 and 2.6 s in `dials-in-a-hand-over.toml`, with the other terminals at 1.3 s, and `storm.toml` took five times as long as on a quiet host. So all three need another run.

**The target of 1.09 s is not met where terminals share addresses.** A log of one address's connections showed why. A connection from the outage, and any that waits 0.2 s for its turn, has been told a zero window.
Its peer may then be keeping input back, so [the rule of order](order-of-connections.md) has the next connection wait for that peer's answer. Each link of the chain took a round trip and a sync, about 100 ms there, and terminals that gave up meanwhile added links.
The rule leaves the round trips out only beyond 32 unread connections. A shorter queue did not help, since the live connections form such a chain too.
The round trips are only a part of the cause. With none at all, as an experiment, 50 addresses took 3.4 s in place of 4.8 (one run each). The rest has not been traced.

The same log showed the filter accepting again as soon as the left sessions of the store had ended, because that lowered its count. A full queue now stays full until the daemon's next sweep.

**Accepting is not what limits a storm.** With 6,000 connections at once on two workers, the p99 was 2.1 and 1.2 s with 32 accepts a turn, and 3.2 and 1.3 s with 256, which also delayed the other sessions more. `accept4` had 0.5% of a profile's samples, and the cores were idle for 40%.

[Chains of new connections](redials.md) has the later trace of those waits, and their cures.

## How it is tested
`listen-queue-simulation` runs the rule, which is `src/protocol/listen_queue.hpp`, through 200 seeded outages. Terminals give up and dial again, handshakes take time, stored sessions end, and the daemon may stop counting.
It requires that the queue keeps its length and stays full, that the table keeps an eighth of its room, that a health check passes, and that no SYN is kept early. It finds a planted bug for each of those five.

## The cost

- Beyond the queue, a terminal whose `connect()` has a short time-out sees it fail. It would with a plain server too.
- The SYN-ACK echoes the timestamp of the last SYN, so that terminal's first sample of the round trip includes the wait since then.
- A proxy whose health checks come from the address of its other connections fails them once the queue is full.
- Terminals that leave without having sent anything, from addresses that never have, are limited only by the table.
- The deliveries are not paced. They bring forward what the terminals' own repeats would bring within a few seconds.
