# Rounds

## The problem

The main job took about 9 cores, where a minimal durable server takes 2.3. A loop started a batch as soon as the last one was durable, and woke for every segment. At the main job's rate
a worker then has two or three requests in a batch. Each batch wakes two writers, which wait for the disk twice each, and then wakes the loop again. Every one of those finds a sleeping core and cold caches.

## The choice

While a crowd speaks, a worker starts a batch only once in `batch_interval`. In between it sleeps through its sockets' events, and wakes only for the end of the sync, for its mailbox and for its own deadlines.

**Every turn still polls every socket.** Only the sleep and the start of a batch have changed, so to the rest of the server a round looks like a slower disk. Nothing about the order of connections, the dates of input or the marks had to be touched.

To wait is a loss where the peers wait too. One terminal that sends its next request on each reply would fall from thousands a second to 250. So `host/rounds.hpp` goes by who is speaking:

| Rule | Reason |
|---|---|
| Only a session that has been quiet for twenty rounds counts towards a crowd. | It loses at most 5% of its rate. Peers in a closed loop never count, however many they are. |
| A crowd brings at least two such sessions to a round. | Otherwise there is nothing to share a batch with. |
| A round that gathers fewer than two sessions ends the crowd. | One client that uses many sessions in turn looks like a crowd, and is a closed loop. |
| No round follows a batch of 512 KiB. | It has paid for itself, and an upload that its window limits must not be held to one window a round. |
| A new connection's turn ends the round. | The next one from its address may be waiting in another worker, and a chain must not cost a round for each link. |
| There are none until every stored session has been tried. | A recovery wants the first reply at once, and all the cores. |

So the gateway runs narrow in time, and keeps all its workers for a recovery. Four workers had taken 4.8 cores too, but with a p99 of 49 ms and a resume of 1.9 s.
