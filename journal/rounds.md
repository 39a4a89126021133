# Rounds

## The problem

The main job took about 9 cores, where a minimal durable server takes 2.3. A loop started a batch as soon as the last one was durable, and woke for every segment. At the main job's rate
a worker then has two or three requests in a batch. Each batch wakes two writers, which wait for the disk twice each, and then wakes the loop again. Every one of those finds a sleeping core and cold caches.

## The choice

While a crowd speaks, a worker starts a batch only once in `batch_interval`. In between it sleeps through its sockets' events, and wakes only for the end of the sync, for its mailbox and for its own deadlines.

**Every turn still polls every socket.** Only the sleep and the start of a batch have changed, so to the rest of the server a round looks like a slower disk. Nothing about the order of connections, the dates of input or the marks had to be touched.

To wait is a loss where the peers wait too. One terminal that sends its next request on each reply would fall from thousands a second to 200. So `host/rounds.hpp` goes by who is speaking:

| Rule | Reason |
|---|---|
| Only a session that has been quiet for twenty rounds counts towards a crowd. | It loses at most 5% of its rate. Peers in a closed loop never count, however many they are. |
| A crowd brings at least two such sessions to a round. | Otherwise there is nothing to share a batch with. |
| Three rounds in a row that gather fewer than two sessions end the crowd. | One client that uses many sessions in turn looks like a crowd, and is a closed loop. It loses about 15% of its rate. |
| No round follows a batch of 512 KiB. | It has paid for itself, and an upload that its window limits must not be held to one window a round. |
| A new connection's turn ends the round. | The next one from its address may be waiting in another worker, and a chain must not cost a round for each link. |
| There are none until every stored session has been tried. | A recovery wants the first reply at once, and all the cores. |

So the gateway runs narrow in time, and keeps all its workers for a recovery. Four workers had taken 4.8 cores too, but with a p99 of 49 ms and a resume of 1.9 s.

## What it gains

The local runs are an eighth of the main job, with two workers on two cores of a crowded 32-core EPYC virtual machine. Each worker and core has the load that it has at full size. The disk was shared, so the tails say nothing.

| Interval, ms | None | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Cores busy | 1.37, 1.23 | 0.83 | 0.81 | 0.80 | 0.79 |
| `card` p50, ms | 1.7, 1.2 | 3.0 | 3.7 | 4.9 | 5.1 |
| MB/s to the disk | 67, 70 | 56 | 57 | 57 | 55 |

These are at full size, on a machine that ran nothing else. Each figure is one run. Without rounds the main job took 8.1 to 9.4 cores there, with a `card` p99 of 7 ms.

| Interval, and the cores that receive packets | Cores busy | `card` p50 / p99, ms |
|---|---|---|
| 4 ms, 16 | 6.6, 6.9 | 4.4 / 7.8, and a p99 of 7.0 |
| 4 ms, 2 | 6.3 | 4.3 / 8.3 |
| **5 ms, 16**, with the last rule for a thin crowd | **5.9** | A p99 of 8.0 |
| The same, 2 | 5.2 | A p99 of 8.1 |
| 6 ms, 2 | 5.0 | 5.1 / 9.3 |
| 3 and 5 ms with 16, and 4 ms with 2 and with 4, while the host took a sixth of the time | 6.3, 6.2, 6.6, 6.7 | p99 of 38, 14, 18 and 25 |

The default is 5 ms, since 6 leaves the target's 10 ms no margin. **The target of 4.6 cores is missed.** [The cost of a request](cost-of-a-request.md) says what is left.

## What it costs

A reply is later by half a round on average. A transfer in slow start needs a round for each window: at a quarter of the main job, an upload's median rose from 4 to 6 ms to 12 or 13. A peer in a closed loop that shares a worker with a
crowd gets 200 round trips a second. A payment that passes through several batches waits in each. `batch_interval = 0` is for those cases.

## Wrong guesses and other designs

- **At first one round in vain ended the crowd.** A thin crowd leaves one round in seven nearly empty by chance, so it was hardly ever gathered, and a quarter of the main job took 5.9 cores where the whole took 6.9.
  With three, and 5 ms in place of 4, that load's processes took 0.39 and 0.49 cores locally, against 0.61 twice. At full size it fell to 3.8 cores.
- **To notice the end of a sync only at the end of the round** would save one of a round's two wakes. But a request then waits for up to two rounds, so they would have to be half as long, and syncs are the dearest part. It was not built.
- **To skip the poll in the turn that sends the replies** was not built either. The dates of input and the order of connections rest on each turn having seen every socket.
- Fewer receiving cores were expected to save a core. They saved 0.3 to 0.7.
