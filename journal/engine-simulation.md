# Simulating the engine and the store

## Problem
[The protocol's simulation](simulation.md) has a model of the server, so it could see none of the 106 bugs of the server layer and the store. A kernel case costs about 1.1 s of
CPU, and cannot be replayed. This simulation links the real [engine](engine.md), journal, store, mirror, rule of admission and version rule.

```sh
build/bin/engine-simulation --seed 5000 --schedules 1000
build/bin/engine-simulation --seed 5007 --trace
```

## What a schedule does
Up to four terminals at a time and an issuer talk to a small payment switch, as a handler of bytes or of messages, or as steps that take up to 4 s and commit in any order. Meanwhile
syncs stall, sockets break, the back end is away, its backlog fills, and some messages throw or crash the process. Up to four faults strike:

- A kill, which can tear a write and leave the two copies at different points.
- A power failure, which keeps any sectors of the last write, ends every session, and may bring the host's address up late.
- A takeover, after which the frozen process tries to write.
- Reads that fail for up to 3 s.
- A restore. If the copy is refused, the operator either goes back or accepts the loss.

Then the faults stop, all peers leave, and the work must end. Each transaction puts its own number in a row, so after a crash the checker knows which commits
survived without asking the engine. It checks that nothing is acknowledged or sent before the store has reported it durable, that each acknowledged message is committed
once, dropped by a close or kept as undelivered with cause, that a close comes last, that no time-out overtakes its answer, and that every record arrives. For steps it also checks
the count of deliveries, and that a close lists all that the peer never got.

## How the store is simulated
| Option | Verdict |
|---|---|
| A `Disk` port under the store | Not built. The store uses some twenty system calls, mapped pages and locks, and its mirror was being written at the same time. |
| A store in memory behind `Journal` | Not built. It could not have found S1 or P1, which lie in the store's files. |
| **The real files in memory, with calls wrapped by the linker** | Chosen. The clock, random numbers, reads, writes and syncs are the simulation's. |

The writers' threads are real. After each call that can wake one, the simulation waits until `/proc` shows them all asleep, and the simulated clock is a century ahead so
that none of their timed waits ends. A schedule costs about 15 ms, four fifths of it in the kernel, and has about 80 commits.

## Planted bugs
Each is a change to one line of the product, in `tests/engine/planted_bugs.cmake`. The counts are of seeds 1 to 1,000.

| Bug | Failure | Schedules |
|---|---|---|
| [E1](bugs/E1-acknowledged-never-handled.md) | A message is lost, or kept without cause | 24 |
| [E5](bugs/E5-step-lost-after-close.md) | A message is kept without cause | 36 |
| [S1](bugs/S1-released-before-durable.md) | Lost record | 2 |
| [S2](bugs/S2-ended-session-input.md), as after a reboot | Neither its messages nor its close come | 246 |
| [O1](bugs/O1-wrong-copy-poisons-the-store.md), as an old copy that is admitted | Rolled back | 145 |
| [V2](bugs/V2-stale-verdict-forgotten.md) | Committed twice | 0, and the first after a few thousand |
| [R3](bugs/R3-timers-in-a-disk-stall.md) | Hasty time-out | 172 |
| [P1](bugs/P1-disk-away-for-a-moment.md) | A sound store is refused, or damaged | 33 |
| An ACK ahead of the sync, no horizon, no check of conflicts, no blame | One for each | 1,000, 108, 225 and 64 |
| A count of deliveries that a crash undoes, a close that lists nothing | One for each | 246 and 89 |

With faults only at random times, 1,000 schedules did not find S1, which needs a kill between a reader's commit and its batch. So half of the schedules now pick a
kind of event, and kill just after its commit.

## What it found in the new engine
- A transaction's reply was dropped if it first set the state of a session whose peer had sent a FIN. The session settled, and ended its output, between the two operations.
- A time-out overtook an answer that had not been read, because the upstream's input was paused.
- After a reboot with a late address, a time-out overtook an acknowledged answer that lay in an upstream which could not be judged yet.

- That last one came back when the engine took over the server layer's rule for upstreams, and was found again within 2,400 schedules.
- A handler that closed a session whose message was set aside made a row that only steps can read, so its next start was refused.

On the product's own journal it also found a gap in admission, in about one schedule of 600. A process loads a last batch that was never confirmed, acknowledges it by its splices, and dies before
its own first batch. A backup from just before that batch was then admitted. The marks now rise when a store is opened.

## Two disks
With `--places`, the product's journal, store and admission run without sessions. Each batch rewrites one row that names all batches so far, and adds a record. A schedule has up to a dozen lives, with these faults:

- The mirror goes away, returns later or is moved out, and the directory is lost or restored from a backup.
- A start, with or without an acceptance, or the erasure after a stop is killed at some write. Half of the repairs of a returned mirror are killed again and again, a write later each time.
- A block of a log or a file of records is damaged, if the other copy has it.
- All disks and the marks are rolled back together, with or without a back end that keeps the high-water mark.
- One disk fails every change from some point on, or both are full.

No confirmed batch may be lost while a copy has it, no record may come as damaged, and a store that has gone back must have `may_repeat`. The planted bugs MI1 to MI5 each fail one of those. MI1 shows only without a high-water mark, and only if the abandoned
log is longer than one write of a repair. It has no plain server, and no disk loses all that is unsynced. A kill falls between the writes of two threads, so a seed need not repeat exactly. Seed 101602 is refused although the marks know the current copy, which loses nothing and has not been traced.

## What it cannot see
A sync that the store leaves out, since only the last write is ever torn. Sessions under damage or on a full disk, encryption, a standby, TLS, several stores and real races between threads
are missing too. The store's own tests and the kernel tests have those.
