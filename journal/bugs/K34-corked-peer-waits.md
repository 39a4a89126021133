# K34. A corked Linux peer waits for its backed-off timer

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 46.

**How it shows.** Two terminals that leave `TCP_CORK` on had no reply for 208 s after a series of faults, on a
link with no loss.

**Cause.** The cork releases a partial segment on the retransmission timer, which [stays backed
off](K33-backed-off-timer-stays.md). Each ACK that we repeat restarts it.

**To try.** The same as for that timer. Dropping the repeats would hang the stacks that never probe.

**On the wire.** [Beside a stopped plain server](../experiments/plain-controls/test_controls.py), the request after a stop of 8 s takes 0.2 s, and with Holdfast 18.8 s. The timer accounts for about
6.6 s, and the repeats for the rest, so a filter that could tell this peer from one that never probes would do better, though not well enough.

**Test.** `test_a_corked_request_comes_promptly_after_an_outage` in `tests/known/test_waits.py`, which is
expected to fail.

**Since 0.5.0** a peer whose SYN [looks like Linux's](../echo.md) gets only five repeats once it has answered. The same request now takes 9.3 s, in one run. The rest is the timer's.
