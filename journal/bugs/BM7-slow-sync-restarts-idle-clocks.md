# BM7. A slow sync now and then kept Netty's idle handlers from ever firing

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** With one sync of 0.6 s every few seconds, a read time-out of 6 s never closed five silent terminals. No release had this.

**Cause.** The first fix of [NT19](NT19-slow-step-taken-for-silence.md) counted the silence from the end of the last stall.

**Fix.** The clocks are moved on only by the length of the stalls.

**Test.** `test_stalls_that_come_in_every_period_do_not_hide_a_silent_peer` in `tests/java/test_netty_delays.py`. It was written after the fix, and was not seen to fail.

**Cost.** None.
