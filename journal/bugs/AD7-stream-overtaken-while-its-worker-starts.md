# AD7. A Stream's waiting request can be overtaken while its process starts

Status: fixed

**Found by** [an independent test](../reports/the-engine.md), by a model that had not written the ordering.

**How it shows.** Three processes that use Streams are killed, started, killed again within 0.15 s, and started again. A terminal has waited 0.4 s for the reply on a stored session, so it
closes that and dials again. A process that is already up handles the new connection's request within 1 ms. The first request's process handles it 0.2 s later. That happened twice in 49 such faults
and 79,000 requests. It was not seen with handlers or steps, which met that fault only four times.

**Cause.** A paced recovery gives a terminal its reply while its window is still zero. Its next request then waits in its own buffer, where no survey sees it, and its next connection has an open window. Once pacing began at 32 sessions,
that happened 59 times in 15 such faults. It is not peculiar to Streams. A Stream whose input was staggered after a crash also counted as set aside.

**First attempt.** A session held later connections back until one tick after its reopening. The same 15 faults then had one case, but with 10 to 20% loss towards the terminals, up to 2.7% of reversals still came first.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. At 15% loss, none of 860 reversals then came first. [EN16](EN16-heartbeat-hides-a-payment.md) has what is left.

**Test.** `tests/order/test_backlogs.py` and `tests/protocol/backlog_test.cpp`.

**Cost.** In a paced recovery, a new connection waits until its address's sessions have answered their reopening.
