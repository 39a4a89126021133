# One engine for handlers and steps

## Problem
Of the first 331 bugs, 106 lay in the server layer and the store, where the protocol's simulation has only a model. `src/server` at 0.4.0 had 66 flags, 52 time
constants and no assertion. It had two kinds of atomicity, wrote blame five times, and read the clock in 51 places. Its endings were the worst part: E1, E5 and S2
each lost an acknowledged message because a flag said that a session had no more to give.

## The design
The engine in `src/engine` makes no system call, has no thread, and is told the time. It reaches the world through the two ports in `src/ports`, which `src/host` and
[the simulation](engine-simulation.md) implement. `src/api` has the two adapters.

| Part | Its one job |
|---|---|
| `ports::Wire` and `Line` | Sockets, the filter and the version records. A `Line` is the application's side of `StreamCore`, so TLS stays below it. |
| `ports::Journal` | Sessions, rows and records, in batches that survive a crash whole or not at all |
| `Inbox`, `Outbox` | One session's input as messages, and the messages that its peer has yet to acknowledge |
| `Slot` | Which event a session gives next, and when its input has to wait |
| `Sessions`, `Batches` | Reading fairly, and saving each change before it is released |
| `Transaction` | One write set. Nothing takes effect before the commit, so there is no undo log. |
| `Rows`, `Deadlines` | The table, and the deadlines of rows and timers alike. [`InputHorizon`](input-horizon.md) says when one may fire. |
| `Blame`, `Isolation`, `Probation` | What becomes of an event that was out when a process died, or whose callback threw |
| `Backlog`, `MemoryBudget` | The two limits of a store |
| `Turns`, `Engine` | Giving events out fairly, and committing |

A handler's callback is a step that is committed before the next is taken. The records for a back end are an event too, and so is each call of a framing. So all of the
application's code meets the same table of blame.

## Decisions, and what lost

**Events are derived, and never queued.** The first design had a stored queue of events for each session. But then each change of a session must remember to
queue the right event, and each restart to rebuild the queue, which is how E5 arose. `Slot::next()` is instead a function of the session's state: opened, then the messages,
a timer that they do not precede, the peer's end, and the close.

**An event that has to wait is still out, as far as its session knows.** The first engine paused a whole session after a roll-back, which would have stopped an issuer's link
for one answer. One queue of retries now serves a roll-back, an exception in a due row, a deadly event and a lack of notes.

**A message that misses its batch is stored by itself.** I first left each message in its session's input until it was done, which saves a row and a copy. It lost twice.
With `per_connection` above 1, one blocked step kept all later bytes, and would have shut an issuer's window after 256 KiB. So next only an overtaken message was moved out.
Two kernel tests then failed, because one damaged block now cost the session, its close and every waiting message, where 0.4.0 lost that message alone. A message that is
committed before its batch starts is still never copied. The stored format is therefore that of 0.4.0, and needs no migration.

**An abort does not wait for the disk.** The first engine stored it as a flag, so that a callback had no exception to its atomicity. That would have changed a documented rule and
the format, and kept a reset from a peer for as long as the disk was stalled.

**The wire resumes by itself.** The first port had `resume(lines)`, which put the order and pace of splices into the engine. They depend on the filter and on other workers, so
the engine now hears only of the result. Lazy recovery can then change the wire alone.

**There is no port for the clock.** The review proposed one. A parameter does its work, as it does in the store.

**The move was one step.** The plan was to move handlers first and steps second. But steps were built on the handlers' links, so both would have had to exist side by side.
The engine, the two ports and the adapters were written against headers instead. At the first link, 110 of the 115 cases of steps passed, and 43 of 49 in the three files on blame,
mishaps and limits. Those six asserted rules that had been changed on purpose.

## Blame
A fault or a hang counts six strikes against each event that is out, and a kill counts one.

| Strikes | What becomes of the event |
|---|---|
| 6 | It is a suspect. After a fault it waits until 1 s after the start, and then it runs alone until its commit is durable. Deaths among others take it no further. |
| 12 | It is set aside for a minute, which doubles with each further death. An upstream's message becomes an undelivered row, since its link must go on. |
| 36 | Its session is reset, and its input becomes undelivered rows. A row or a record is never given up. |

A restart that no event caused, or one with another program, gives each event that is set aside a try at once. These were my wrong guesses:

- **Isolation for 5 s, as in 0.4.0.** A step that crashes after 6 s is then never alone, and crashes the process for ever. The others' wait grows with each delivery.
- **Isolation until the commit.** Another suspect then killed the process before that commit was durable, and undid it.
- **Running the suspect first.** A request that hangs stalled everyone else for 4.2 to 4.35 s on end, which is two periods of the watchdog. Hence the wait of 1 s.
- **Taking any death without a suspect for an operator's restart.** The first kills by a second bad request used up all the tries of the first, and its sender was reset.
- **Taking only such a death for one.** A rollback in the middle of a crash loop then left the senders waiting for 60 s, in six runs of six. Hence the program's fingerprint.
- **Giving up on any event of an upstream at 12.** A release whose `on_resume` crashed cost the issuer's link, with 20 payments unsent.

A fault with more than 64 events out counts as a kill. Isolating a thousand asynchronous steps one after another would stall the store for longer than the fault did.

## What it cost
The code did not shrink. The 9,073 lines of `src/server` became about 13,300 in `src/engine`, `ports`, `host`, `api`, `watch` and what is left of `server`. That includes the watchdog,
pages of rows, the prober and the drain, none of which existed. `Probation` also remains a class apart from `Blame`, because an exception leaves the process alive, and so can be judged by comparing
sessions with each other.
