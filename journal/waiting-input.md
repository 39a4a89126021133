# Why input waits, and who waits for it

Release 0.5.0 called input "set aside" if it was paused, failing or behind a long reply, and then hid it from time-outs and later connections. The drain and health each had another definition.
Now `Slot::obstacle()` gives one answer, and each of them asks it.

| The input waits for | A later connection | A deadline | Health counts it |
|---|---|---|---|
| The application, a failed event or `on_records` | Waits | Waits | Yes |
| Its peer, to read a reply | Waits | Waits while the peer makes progress | No |
| Its turn, or the end of a pause | Waits | Waits for 30 s without progress | No |

The drain spares all of these. `order_limit` ends any of the waits, and is unset by default.

## Why a deadline cannot wait for ever

The last two rows may be waiting for the deadline itself. An idle timer is what ends a peer that does not read. The manual has a handler pause its terminals while the upstream has no room, and a heartbeat timer is what
gives that upstream up. To wait without limit would deadlock both programs. So such input holds deadlines back until it has stood still for 30 s, and then none at all, so that they are late only once.

A rate limiter pauses a session and sets its timer, which cannot wait 30 s. So a paused session's timer does not wait for paused input, except that a terminal's waits for an upstream's. The ranks in `engine/waits.hpp` rule out a cycle.
Netty's timers are rows, which belong to no session, so rows do not wait for a paused channel. All of these are marked.

## The marks

Nothing is stored for each late message. A marked deadline raises one time in its store, and input that had come by then is `overtaken`. A connection that goes ahead does the same with a word in the header of
the version records, which all workers map. That time is not kept for each address, so it can also mark another address's input that has waited for as long.

A connection that has gone ahead stays in the turnstile, and its input has `may_overtake` until its turn really comes. A stored flag puts it back there after a crash.

A peer that could not be heard raises neither time, because one dead terminal would then mark a whole recovery's input. Its own line asks the filter instead, at most once a second while it is read.

## What is not marked

- A step that is already out when it is overtaken. Refusing its commit would run every slow step twice.
- After a reboot, input that another connection had overtaken. It has `may_repeat`.
- What a terminal had kept in its own buffer, if it was one of a crowd that was not asked. The connection that went ahead is marked.
