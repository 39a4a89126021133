# BP8. A payment behind more than 2 MiB in its terminal's buffer is overtaken with no mark

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, in plain use. Rule 3 of the server layer (P-order-1). It is a remainder of BK4. The journal says that a terminal's buffer is taken to hold 1 MiB, but neither the manual nor the README names that limit.

**How it showed.** This is BK4's case with 3.8 MB of log lines ahead of the payment. The reversal ran first, and neither had a mark (3 of 3, and 2 of 3 with 3 MB). The script sets the size of the send buffer. By default Linux lets one grow to 4 MiB.

**Control.** With 1.5 MB, the payment comes first.

**Cause.** A terminal's send buffer was taken to hold 1 MiB, and Linux lets one grow to 4 MiB.

**Fix.** It is now taken to hold 4 MiB, and the manual says so. Some bound is needed, or an upload that never pauses would stop time.

**Test.** `Backlogs.APeerThatIsAlwaysAheadDoesNotStopTime` tests the bound, whatever its size. The finder's script is `large_buffer_hides_a_payment.py`.

**Cost.** After a stall, a terminal that keeps uploading holds its address's new connections back four times as long, up to 30 s.
