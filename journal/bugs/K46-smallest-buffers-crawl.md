# K46. After a table loss, a few Linux peers with the smallest buffers crawl

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 29.

**How it showed.** About 2 in 100 got every byte in order, but at 114 bytes in 1.4 s.

**Cause.** The rebuilt socket's segments were 512 bytes, half of `catch_up_step`, and the peer's window stuck
below that.

A try with 1,350 such Linux peers on Linux 7.3 did not show it. A scripted peer with a fixed window of 400 bytes does every time: the
socket sent one window each 0.2 s, on its probe timer.

**Fix.** Linux sizes its segments by the largest window that it has seen. A rebuilt socket now [waits for the peer's
window](N2-probe-data-waits-for-the-timer.md), and is never shown a larger one than that while it is open. The room that is lent behind a zero window is 64 units of the peer's
scale, and at most 1 KiB. A first fix had only lowered that room to 256 bytes for peers that do not scale.

**Test.** `test_a_download_to_a_tiny_window_does_not_wait_for_a_timer_after_a_table_loss` in `tests/wire/test_unanswered.py`, with windows of 100
to 400 bytes. The finder's own case has not been seen again, so it cannot be shown to be cured.

**Limit.** A window that stays below 64 bytes can still crawl, and so can one below the lent room if that room was needed.

**Test of what is left.** In [`left/tiny_window_crawls.py`](../../tests/finds/left/tiny_window_crawls.py), which is expected to fail, a window of 40 bytes moved under 4 kB in 20 s. It crawled as much after a crash with no table loss.
