# CO13. A quiet terminal gives up in a short outage after a jump in delay

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a jump in delay, a Linux terminal with a user time-out can give up within seconds of a crash.
About 22 of 200 terminals with a user time-out of 30 s gave up in an outage of 5 s. This is what remains of R1.

**Cause.** `note_repeat` grants an echo after 3 s of silence, which lets Linux undo a time-out and keep a stale clock.

**What is unsound.** Echoing only in a repeated ACK, or only to other stacks, comes to the same. gVisor samples only ACKs that move, and its SYN looks like Linux's.

**Fix.** The exception is gone. Only input that the filter has seen before earns an echo.

**A regression on the way.** Input that met a frozen table was not counted as seen. When every request met one, in `test_traffic_goes_on_wherever_the_daemon_dies`, Linux never got a sample, and its timer doubled to over 20 s. The filter now notes such a segment as it drops it.

**Tests.** `Echo.InputAfterALongSilenceGetsNone` replaces the test that asserted the exception. [`core/quiet_terminal_gives_up_in_a_short_outage.py`](../../tests/finds/core/quiet_terminal_gives_up_in_a_short_outage.py) is the finder's script.

**Cost.** gVisor's timer doubles at each request whose first copy is lost, and no longer falls back after 3 s. [The rule's page](../echo.md#other-stacks) has the figures.
