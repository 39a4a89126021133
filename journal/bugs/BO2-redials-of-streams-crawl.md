# BO2. The redials of an outage crawl through Stream programs

Status: fixed

**Found by** the full checks, before the wait for a peer's backlog had been released.

**How it showed.** Sixty connections from one address had opened in an outage. Two Stream programs took over 20 s to serve them in turn, in 3 of 3 runs, where handlers took under 2 s.

**Cause.** By reading, and from one capture. A Stream's reply leaves just after its ACK, so a probe can come between the two. That probe's answer did not end the backlog, because the peer had yet to show that it had the reopened window.
The ACK of the reply did show that, but counted for nothing. Linux answers only one probe in half a second, so each connection cost that long.

**Fix.** The ACK of a reply counts like the answer to a probe.

**What is uncertain.** The wait then took at most 1.4 s in 12 runs. Four earlier runs with the fix passed, but took 22 s with their set-up on a loaded machine, and the wait itself was not timed in those.

**Test.** `test_redials_of_an_outage_are_handled_in_order_by_both_workers[streams]` in `tests/order/test_connections.py`.
