# E3. After 65,536 rolled-back steps, `next()` never gave a step again

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** The database was down for 5 s. None of 70,400 requests was answered after its return.

**Cause.** A step that is rolled back keeps its delivery note. With no note free, the first step without one stopped the queue,
and those that could have freed one were behind it.

**Fix.** Steps that find no note wait in a list of their own, which is served first once there is one.

**Tests.** `tests/steps/queue_test.cpp`: `StepsGoOnAfterMoreWereRolledBackThanCanBeOut`.

**Cost.** None.
