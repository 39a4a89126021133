# BJ2. With no fault, an upstream's ordinary traffic stops every timer for many seconds

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** An issuer 50 ms away sends a line of 1,300 bytes every 10 ms, which is about 1 Mbit/s. Nothing fails, and each line is handled at once. A terminal's timers of 1 s fired after 12.7, 11.7 and 5.1 s, and in another run after 13.8, 2.8 and 1.1 s. Under 0.5.0, or with lines of 100 bytes, each takes 1.1 s.
With 25 such lines a second, the first took 9.8 s. With lines of 300 bytes every 5 ms under Nagle's rule it took 7.4 s. Due rows wait for the same horizon, so heartbeats and payment time-outs stop for all terminals.
The manual allows 30 s for a peer "that never pauses", but only for input that a late ACK or an outage has kept back. This peer's buffer is empty after each write.

**Cause.** Every commit of an upstream's input begins a backlog. While anything is in flight no probe can end it, so only two short segments can. A segment does not count as short if it has 1,200 bytes or more and the length of a full one is unknown, or if it is over twice `usual_bytes`, which starts at 300 and is eased only every 4 s.

**Script.** `busy_upstream_stops_timers.py`.

**Fix.** A backlog that only prompt ACKs have begun is no older than 32 of their waits, so its date moves on by itself. After a stall, a peer's writes are compared with those from just before it.

**Test.** `BusyUpstream.*` in `tests/protocol/backlog_test.cpp`. On a machine that was overloaded, the script's timers then took 1.7 to 2.2 s.

**Cost.** A sender that needs more than 32 round trips for its buffer, each with an ACK that is under 0.2 s late, can be overtaken.
