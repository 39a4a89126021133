# Q83. A round trip that grew during an outage slowed the recovery to its least rate

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** The round trip went from 30 to 50 ms just before the gateway returned, on a link with no rate limit and no loss. Of 800 terminals, each then waited up to 39 s
behind a zero window. With 50 ms throughout they waited 0.9 s. 0.3.0 took 35 s.

**Cause.** The daemon learns each probed peer's round trip early in the outage, and takes all that comes on top for a queue. A longer route therefore looked like a queue that never drained.
The rate fell to its floor, at which the reopenings take about 48 s whatever their number.

**Fix.** If the rate has been at its floor for a second with no loss, the delay that remains is not of our making, and the law measures the queue from there. It forgets that
part as soon as the delay falls. In two runs of the finder's case the longest waits were then 4.0 and 9.1 s, which still miss its limit of 3 s.

**What that left,** until [Z82](Z82-longer-route-with-jitter.md) was fixed. The rate takes a second or more to reach its floor, and falls more slowly the nearer the added delay is to the target of half a round trip. In the model, where the reopenings usually end after 3.0 s,
they end after 5.4 s with 50 ms more, 7.3 s with 20 ms more, and 14.4 s with 16 ms more. [Jitter makes that worse](Z82-longer-route-with-jitter.md).

**Other designs.** We considered moving the base whenever the delay stays over the target for a second. A real queue hovers about the target too, so that could deepen it step by step on a link
that needs the pacing. It was not built.

**Tests.** `Pacer.ALongerRouteIsNotTakenForAQueueForLong` in `tests/daemon/pacer_test.cpp` failed without the fix.

`Pace.OtherTrafficCannotStopTheRecovery` required the least rate after 10 s of a fixed delay with no loss, which is this bug's own case. We missed it at first, and it failed with the fix. Its queue now drops too, as a full one does, and it
requires the same rate. `Pace.ADelayThatNoRateChangesSlowsItOnlyForAWhile` has a delay with no loss.

**Cost.** Behind other traffic's queue that is long and drops nothing, a recovery now adds to that queue after a few seconds, where it used to crawl.
