# The input horizon

Three stalls of a switch's step threads, of 10 s each, reversed 277 payments whose answers had come
within 0.5 s. A kill of the same length reversed none. Release 0.4.0 had four guards against that
(`CatchUp`, `any_behind()`, `is_behind()` and `waits_for_upstream()`). Each knew of one place where
input can wait, and each gave up after 5 s.

| Option | Why not, or why |
|---|---|
| Stop the clock while away | Heartbeats come too late. See [Whose fault it is](whose-fault.md). |
| Take the limit out of `waits_for_upstream()` | It saw neither a step that was out nor input in the socket, and handlers' timers did not use it. |
| Wait for all input, for 5 s at most | That is the bug again, for any longer stall. |
| No limit for upstreams and the timer's own session, and 5 s for the rest | Release 0.5.0 did so. But an issuer may dial in ([KB5](bugs/KB5-time-out-overtakes-a-dialling-issuer.md)). |
| **Wait for all input, up to a limit that the service sets** | One terminal's slow step stops every heartbeat until then. See [why input waits](waiting-input.md). |

Each session tells `InputHorizon` one time, which is when its oldest unhandled input arrived. That
input may be in the filter, the socket, the session's buffer or a step. The times lie in a few ordered
sets, so an idle session costs nothing, and testing a deadline reads the first of each.

## Knowing when input arrived

The time of the read is too late, because an answer that came just before the deadline may be read
just after it. `Arrivals` takes the last poll that found the socket empty. If that is more than 20 ms
ago, the filter is asked, which costs one call. The same time gives handlers and Streams the input's age.

I first meant to use the filter's `waiting_since`. A partial commit moves that forward, so it can make
input look new. `Wait::began_at` moves only when nothing waits, and so errs toward older.

## Input that has not arrived

Stalled steps shut the upstream's window, so answers that were sent in time stay in the upstream's own buffer, and arrive
after the deadline. Until 0.6.0 the end of such a backlog was guessed from the sizes of reads. Now [the peer's TCP shows it](peers-backlog.md).

Netty's timers live in the JVM, and follow only the part of the rule about their own channel.
Time-outs that an upstream answers are rows there, as elsewhere.
