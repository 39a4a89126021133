# One engine for handlers and steps

The engine in `src/engine` is not in the library yet. Only [its simulation](engine-simulation.md) runs it, and `src/server` still serves every program.

## Problem
Of the first 331 bugs, 106 lay in the server layer and the store, where the protocol's simulation has only a model. `src/server` at 0.4.0 has 66 flags, 52 time
constants and no assertion. It has two kinds of atomicity, writes blame five times, and reads the clock in 51 places. Its endings were the worst part: E1, E5 and S2
each lost an acknowledged message because a flag said that a session had no more to give.

## The design
The engine makes no system call, has no thread, and is told the time. It reaches the world through two ports in `src/ports`.

| Part | Its one job |
|---|---|
| `ports::Wire` and `Line` | Sockets, the filter and the version records. A `Line` is the application's side of `StreamCore`, so TLS stays below it. |
| `ports::Journal` | Sessions, rows and records, in batches that survive a crash whole or not at all |
| `Inbox` | One session's input, seen as messages |
| `Slot` | Which event a session gives next |
| `Sessions` | Saving each change, and only then releasing it |
| `Transaction` | One write set. Nothing takes effect before the commit, so there is no undo log. |
| `Rows`, `Deadlines` | The table, and the deadlines of rows and timers alike. [`InputHorizon`](input-horizon.md) says when one may fire. |
| `Blame` | What becomes of an event that was out when a process died |
| `Turns`, `Engine` | Giving events out fairly, and committing |

A handler's callback is a step that is committed before the next is taken. The records for a back end are an event too, so a record that crashes its reader meets the
same table of blame as a message.

## Decisions, and what lost

**Events are derived, and never queued.** The first design had a stored queue of events for each session. But then each change of a session must remember to
queue the right event, and each restart to rebuild the queue, which is how E5 arose. `Slot::next()` is instead a pure function of what is stored: opened, then the messages,
a timer that they do not precede, the peer's end, and the close.

**A message stays in the session's input until it is done.** Today's steps copy each message into a row of about 1 KiB, and delete that at the commit. The engine
stores only a count of the messages that are done, and the sizes of any that were overtaken. That saves a row and a copy for each message, and handlers and steps
store the same thing. The cost is that with `per_connection` above 1, one blocked step keeps the later messages' bytes, and the window closes after 256 KiB of them. If that
proves too little on an issuer's link, the blocked message alone can move to a row.

**An abort waits for the disk.** Today it takes effect at once, and is the one exception to a callback's atomicity. As a stored flag it needs no exception, and costs one sync.

**There is no port for the clock, and no separate shard.** The review proposed both. A parameter does the work of the first, as it does in the store. The second
would have had three calls and no state, so `Engine::receive()` and `save()` are the turn.

**Only a death while an event was alone can convict it.** A fault counts six strikes and a kill one. From three strikes on an event runs alone, and deaths among
others never take it past six. At twelve it is set aside for a minute after each start, which doubles with each further fault. After six faults a session's messages
become undelivered rows. An upstream's message does so at twelve strikes, since its link must go on. My first isolation lasted 5 s, as today's does. A step that
crashes after 6 s would then never be alone, and would crash the process for ever, so the others' wait now grows with each delivery.

**Assertions throw.** `invariant()` stays on in a release. An exception lets the simulation print the seed and go on, and lets a worker exit with its sessions held.

## What it lacks before it can replace `src/server`
- The two real ports. The journal must read today's rows of waiting messages and notes of connections, and `Progress` needs a stored format. The simulation's own layout is not one.
- The adapters for `Handler` and `Steps`. A step on another thread needs a copy of its event and a lock around `Rows`, and must read its own writes.
- Steps from `begin()`, `number()`, `on_resume`, `room()` and `on_drain`, `pause_input()`, and a closed step's `unacknowledged()`.
- An exception as a kind of failure in `Blame`, and a framing function that throws or crashes.
- The limits on memory and on the backlog of records, dialling upstreams, `PeerBacklog`, `OpeningOrder`, and noting a frozen process as an absence.
- Any measurement. Its tables are ordered maps, which make a schedule repeatable, and have not been timed.
