# CO10. A download crawls after its slow start has overrun a queue

Status: partly fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** Without SACK, which is the default, a download that overran a queue could take twenty times as long.
With no fault, 5 MB over 20 Mbit/s and 100 ms took 51 s with Reno, against 2.5 s with `sack = true`.

**Cause.** Our socket repairs one lost segment in each round trip, and 495 were lost. Linux starts its timer again at each partial ACK, so it never leaves that recovery. The rules for long holes covered only input.

**Fix.** Once four such repairs have taken 200 ms, and a long run is left, the filter drops the next (`protocol/repair.hpp`). The socket times out once, and goes back to the hole in slow start.
That is safe only since [CO1](CO1-own-socket-gives-up.md), because an echo could undo that time-out in mid-flight.

**Left.** Each overrun still costs five round trips, a time-out and a slow start. The same download now took 6.3 to 8.2 s in six runs at once, with Reno, CUBIC and BBR, against 2.5 to 3.6 s for plain TCP with SACK. One of them missed the script's limit.

**What is unsound.** Turning SACK on loses uploaders instead.

**Tests.** `Repairs.ALongFastRecoveryIsLedToOneTimeout`. [`core/download_crawls_after_a_full_queue.py`](../../tests/finds/core/download_crawls_after_a_full_queue.py) is the finder's script.

**Cost.** 24 bytes in each entry. A burst of just over four losses now takes a time-out, where a few more round trips would have done.
