# BJ6. A sender that keeps its writes apart has its backlog ended at once

Status: partly fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** This is EN15's case, with a Linux issuer that writes each answer with `MSG_EOR`. After a crash, about 1,650 of 2,000 payments that it had approved in time were declined. None was without that flag. Release 0.5.0 does no better.

**Cause.** Each answer stays a short segment with PSH, even in a backlog, and two of those ended it.

**Fix.** A sender that has more keeps its congestion window full, so its flights shrink only after a loss. The filter measures them by the echo of its ACKs. After a stall, short writes count only once two flights in a row were a single write, or an eighth below the longest, or if [three have shown no growth](BT9-steady-feed-stops-deadlines-after-a-resize.md). Keeping an ACK back on purpose was not tried, since it would delay every recovery.

**What is left.** A peer without timestamps shows no flights, and one that had no time-out may show no growth. One that waits for its own interface has [flights that shrink by chance](BP6-two-links-end-a-backlog.md).

**Test.** `Backlogs.WritesThatAreKeptApartEndOneOnlyOnceTheirFlightsShrink` failed without the fix. The finder's script is `records_end_a_backlog.py`.

**Cost.** On a link that is never idle, a backlog ends a few round trips later.

**Since then,** a time-out that passes such an upstream's backlog [is usually marked](BW2-flat-flights-end-a-backlog.md). The script still fails, since it counts the declined payments whatever their marks.

**Since 0.6.0,** every such time-out has [the marks that follow a hold-up](../marks-from-history.md). A switch that uses `put_time_out()` declines no more than it would with no crash, and the script guards that with `STOPS=1`.
