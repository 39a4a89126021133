# Why input waits, and who waits for it

Release 0.5.0 called input "set aside" if it was paused, failing or behind a long reply, and then hid it from time-outs and later connections. The drain and health each had another definition.
Now `Slot::obstacle()` gives one answer, and each of them asks it.

| A terminal's input waits for | A later connection waits | Its own timer waits | Other deadlines wait | Health counts it |
|---|---|---|---|---|
| The application, or a failed event | Yes | Yes | 30 s | Yes |
| `on_records` | Yes | Yes | 5 s | Yes |
| Its resume | Yes | Yes | 5 s | No |
| Its peer, to read a reply | Yes | While the peer reads | 5 s | No |
| Its turn | Yes | No | 5 s | No |
| The end of a pause | Yes | No | 30 s | No |

Deadlines wait for an upstream's input without limit, unless that is paused. The drain spares all of these. `order_limit` ends any of the waits, and is unset by default.

## Why a deadline cannot wait for ever

Input may be waiting for the deadline itself. An idle timer is what ends a peer that does not read. The manual has a handler pause its terminals while the upstream has no room, and a heartbeat timer is what
gives that upstream up.

The first version therefore ended only waits that made no progress. But one slow download, one terminal that was switched off or an absent back end then stopped all of a store's time-outs for minutes.
So each piece of input has a fixed time from its arrival. After that it holds no other deadline back, so they are late only once, but they are marked for as long as it waits.

A rate limiter pauses a session and sets its timer, which cannot wait that long. So a paused session's timer does not wait for paused input, except that a terminal's waits for an upstream's. The ranks in `engine/waits.hpp` rule out a cycle.
Netty's timers are rows, which belong to no session, so rows do not wait for a paused channel. All of these are marked.

## Ties

The filter counts in milliseconds, and a tie is ordered. That was harmless while such a wait was short. But a test that opened two connections and then stopped reading the first left the second waiting for good, because the first's requests
came in the millisecond of the second's opening. So the filter also notes the microsecond of each opening and of the start of each wait. Where it lacks either, a tie is still ordered.

## The marks

Nothing is stored for each late message. A marked deadline raises one time in its store, and input that had come by then is `overtaken`. A connection that goes ahead does the same with a word in the header of
the version records, which all workers map. That time is not kept for each address, so it can also mark another address's input that has waited for as long.

A connection that has gone ahead stays in the turnstile, and its input has `may_overtake` until its turn really comes. A stored flag puts it back there after a crash.

A peer that could not be heard raises neither time, because one dead terminal would then mark a whole recovery's input. Its own line asks the filter instead, at most once a second while it is read.

## What is not marked

- A step that is already out when it is overtaken. Refusing its commit would run every slow step twice.
- What a terminal had kept in its own buffer, if it was one of a crowd that was not asked. The connection that went ahead is marked.
