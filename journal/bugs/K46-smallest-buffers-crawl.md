# K46. After a table loss, a few Linux peers with the smallest buffers crawl

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 29.

**How it shows.** About 2 in 100 got every byte in order, but at 114 bytes in 1.4 s.

**Cause.** The rebuilt socket's segments were 512 bytes, half of `catch_up_step`, and the peer's window stuck
below that.

A try with 1,350 such Linux peers on Linux 7.3 did not show it. A scripted peer with a fixed window of 400 bytes does every time: the
socket sent one window each 0.2 s, on its probe timer.

**Fix.** For a peer that does not scale its window, `catch_up_step` is 256 bytes. Linux bounds its segments by the largest window that it
has seen, so they then fit any window from 256 bytes up.

**Test.** `test_a_download_to_a_tiny_window_does_not_wait_for_a_timer_after_a_table_loss` in `tests/wire/test_unanswered.py`.

**Cost.** If such a peer has not spoken since the table was lost, only the first 256 bytes of output leave before its first ACK, not 1,024.

**What is left.** A window below 256 bytes, or a scaled one below 512, still crawls. `test_a_download_to_a_tinier_window_keeps_its_pace_after_a_table_loss`
in `tests/known/test_waits.py` is expected to fail. The finder's own case has not been seen again, so it cannot be shown to be cured.
