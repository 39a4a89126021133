# BW3. After a crash of a few seconds, a steady upstream can stop every row for 30 s

Status: open

**Found by** an independent test of the last changes to the order of events and the mirror, by a model that had not written them.

**Kind and promise.** A long wait after one crash, with stock Linux on a clean link. The manual says that the wait "usually takes a round trip". It is a remainder of BT9, which the fix of [BW2](BW2-flat-flights-end-a-backlog.md) (5cb3efe2) has brought back.

**How it shows.** An upstream writes 200 bytes every 20 ms over a round trip of 0.1 s, and the gateway is killed for 3 s. In 2 of 3 runs at 5cb3efe2 no row ran for at least 20 s. In the one that was watched to the end, ten rows were 20 to 29 s late and marked.
It also showed with a write every 0.1 s over 0.6 s, after a crash of 2 s (one run), and at ef30f5e6 (one run).

**Control.** Rows were at most 0.2 s late with no crash, after a freeze, over 40 ms, at 253af765 and at d775f9ee (one run each).

**Cause.** By reading, and not traced. After a stall of over 1.5 s, flights have slack only if they are shorter than the longest. A loss makes `forget_flights()` drop the long ones, or none is measured, and a steady sender's later flights are all alike.

**Script.** `crash_stops_rows_behind_a_steady_feed.py`, which needs `survey_feed.py`. `MORE=22` watches it to the end.

**Why the fix stays.** Without it a time-out passes a timely answer with no mark, which is worse than a late one that is marked. Flights alone cannot tell a steady sender from a backlog that fills its window.

**To try.** Keep the longest flight across a loss. Or seek other evidence: a backlog's segments leave in bursts behind our ACKs, and a steady sender's leave at their own times, which their TSvals show.
