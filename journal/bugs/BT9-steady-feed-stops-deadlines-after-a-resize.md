# BT9. After a resize, a steady upstream stops every deadline for up to 30 s

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** Every due row is up to 29 s late after one ordinary operation, with stock Linux on a clean link. The rule of slack in flights (95e69ba2) brought it. The manual says that the wait "usually takes a round trip", and that on a link that is never idle a pair of short writes ends it.

**How it showed.** An upstream writes 200 bytes every 20 ms with `TCP_NODELAY`, over a round trip of 40 or 100 ms, and its buffer is always empty. The table is resized under the running gateway, and rows of 0.5 s are set once a second.
The first row was 15 to 29 s late in 5 of 5 runs, and all later ones waited with it. Those that waited to the end were marked. After a table loss it was 15 and 28 s. With 200 ms of round trip it was 19 s, and with a write every 5 ms it was 6 s and over 19 s.
A short crash does the same on a long path: 29 s with a write every 100 ms over 600 ms (one run).
If that peer is a terminal, each row was 2 to 5 s late and marked for all of the 12 s that were watched, and a new connection from its address was not answered for over 8 s (2 of 3 runs). So "waited for once" does not hold there either.

**Control.** At 253af765 the rows are at most 0.2 s late after a resize (4 runs). So they are with no resize, and at most 0.5 s without timestamps. After a crash of 0.5 s with a short round trip they are on time.

**Cause.** The first cure of [BJ6](BJ6-writes-kept-apart-end-a-backlog.md) counted short writes only in flights that had shrunk. A steady sender's flights are all alike.

**Fix.** They have to shrink only if they have been seen to grow, as those of a backlog do after a time-out.

**Test.** `Backlogs.SteadyWritesWhoseFlightsNeverGrewEndOne` failed without the fix. The finder's script is `resize_stops_rows_behind_a_steady_feed.py`, and with `FAULT=drop` or `ROLE=t`. `NOTS=1` is a control.
