# NT19. A read time-out takes a slow step for the peer's silence

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a step that outlasts a read time-out gets its waiting terminal closed.
Behind a time-out of 3 s, all ten terminals were closed as the replies of their 4 s steps left. This remains of U89.

**Cause.** Netty's idle handlers count from their last read, although the peer may have been waiting for us since then.

**Fix.** Before a channel's timers run, the last read of each such handler is moved up to the end of the channel's last message, and on by the length of any stall of the process or its disk.
During a stall, or while the peer's input waits unread, the channel's timers do not run at all. This also cures [NT20](NT20-held-back-request-times-out.md) and [U90](U90-disk-stall-in-netty.md).

**Wrong turns.** The first fix counted from the end of the last stall, so one slow sync in each period kept a silent peer for ever. An independent test found that. Putting every timer off by a whole period was not built, since it would halve the rate of heartbeats. So a check of the program's own making waits during a delay, and is not moved by it.

**Test.** `test_the_peers_silence_counts_from_the_end_of_a_slow_step` in `tests/java/test_netty_delays.py`.

**Cost.** One native call when a timer is due. A time-out comes later by the length of our own delay.
