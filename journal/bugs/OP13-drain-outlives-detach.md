# OP13. After a drain and `holdfast detach`, the gateway never listens again

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** After a drain and `holdfast detach`, the running gateway refuses every connection.
`drain --cancel` then fails, since there is no daemon.

**Cause.** By reading, the detach deletes the drain's file but leaves its rate in the health pages.

**Fix.** The library gives a rate of zero once the filter is detached.

**What was tried or rejected.** That alone failed about one run in five without a daemon: the new listener needed a marked socket from the daemon, unless a spare was left. After a detach it is now an ordinary socket. The daemon could clear the rates as it stops, but a detach also works without a daemon.

**Test.** `test_a_detach_ends_a_drain` in `tests/daemon/test_health.py`, with and without a daemon.

**Cost.** During a drain, each turn makes one more call to the filter. If the filter is attached again, that listener's sessions are unprotected until the gateway restarts.
