# K50. After a table loss on a shared link, an upload took 8 s

Status: open

**Found by** the drill, with `bench/scenarios/table-loss-wan.toml`.

**How it shows.** It came in [one run of three](../backed-off-peers.md), and requests took 1.4 s.

It came again in `bench/scenarios/narrow-link.toml`, with a capture. After the table loss an upload took 12.5 s in one run, and 2.3 s in the other.

**Cause.** In the slow run, four of nine uploads had no new ACK for 8.5 to 10.7 s. The one that I traced moved about 64 KiB after its splice. Its window's right edge
then stayed put, and the window was zero until the other sessions' backlog had cleared. That fits the pacer's order, in which the largest reopenings go last. It also fits the earlier
guess, that an upload with over 64 KiB in flight moves no new byte before its turn.

**Since then.** An upload's first turn was cut to the new socket's first window of 64 KiB, which could end before its first new byte. It no longer is. In two later
table losses on that link the uploads were not among the three slowest classes, which is too few runs to close this.

**Test.** No test shows it. It needs thousands of sessions and most of a minute, and comes in one run of two or three.
