# K46. After a table loss, a few Linux peers with the smallest buffers crawl

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 29.

**How it shows.** About 2 in 100 got every byte in order, but at 114 bytes in 1.4 s.

**Cause.** The rebuilt socket's segments were 512 bytes, half of `catch_up_step`, and the peer's window stuck
below that.

**To try.** Make `catch_up_step` 256. Linux halves the largest window that it has seen only if that is over
536.

**Test.** None shows it. A try with 1,350 such peers on Linux 7.3 did not: idle, reading fast and reading
slowly, with and without timestamps, through one or four table losses. Nothing was changed for it, so it stays
open.
