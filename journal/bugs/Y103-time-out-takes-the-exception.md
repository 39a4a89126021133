# Y103. `orTimeout()` counted as a stage that takes an exception

Status: fixed

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it showed.** The task of [Y101](Y101-time-out-hides-half-a-step.md) threw before its time-out. Its debit was committed, although no stage of the program's was given the exception.

**Cause.** `orTimeout()` adds a `whenComplete()` stage of its own to cancel its timer. The fix of [U33](U33-future-on-a-group-commits.md) took that for the program's.

**Fix.** A stage with that callback is passed over.

**Test.** The case `supply timed` of Y101's test failed without the fix.

**Cost.** The channel knows the callback by the name of a private class of JDK 17, and would behave as before if that changed.
