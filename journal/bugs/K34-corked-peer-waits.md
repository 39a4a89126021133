# K34. A corked Linux peer waits for its backed-off timer

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 46.

**How it shows.** Two terminals that leave `TCP_CORK` on had no reply for 208 s after a series of faults, on a
link with no loss.

**Cause.** The cork releases a partial segment on the retransmission timer, which [stays backed
off](K33-backed-off-timer-stays.md). Each ACK that we repeat restarts it.

**To try.** The same as for that timer. Dropping the repeats would hang the stacks that never probe.

**Test.** `test_a_corked_request_comes_promptly_after_an_outage` in `tests/known/test_waits.py`, which is
expected to fail.
