# A store is a shard, and not a process

## Problem
With fewer workers than before, each store that was left over kept a process until it was empty. Deciding when it was empty, and whether it might listen or dial meanwhile, caused
[F6](bugs/F6-left-over-store-drops-answers.md), [H5](bugs/H5-undelivered-rows-retire.md), [H7](bugs/H7-retired-store-ping-pong.md), [O6](bugs/O6-standby-takes-retired-store.md) and
[S12](bugs/S12-left-over-store-never-dials.md).

## Decision
Every store is served alike, and store N runs in worker N modulo the number of workers. Each has its own thread, and one lock keeps their callbacks apart. A shard takes that lock before
it takes an event, so none of its events is blamed for another's crash. A handler may remember only one `Server`, so within a callback each of a worker's servers stands for the one that is running.

A shard that ends by itself is started again in a process of its own. So is one whose stored sessions would not fit within its worker's limit on files.

## What lost
- **One loop for all of a worker's shards.** Taking a store blocks while it waits for a holder or reads the log, so a standby's shard would have stalled its siblings.
- **Restarting the whole worker when one shard fails.** One damaged store would then keep sound ones from serving.
- **Refusing a start with too few descriptors.** The supervisor would have to read every store twice at each start, and the sessions would wait for an operator.

None of these was built.

## Cost
A store never goes away by itself, and nor do its upstream connections. Deleting one needs `accept-loss`. A task that another thread posts runs on the server that it was posted to, so a
program that keeps one global `Server` finds only that store's sessions there.
