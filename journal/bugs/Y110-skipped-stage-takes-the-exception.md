# Y110. A stage that a time-out had skipped counted as taking the exception

Status: fixed

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it showed.** In `supplyAsync(transfer).exceptionally(refund).orTimeout(...)`, the transfer debited a row and threw after the time-out. The terminal was declined, the debit was committed, and no refund ran.

**Cause.** The time-out had completed the future of that stage, so the JDK never ran it. It still stood among the waiting stages, where the fix of [Y101](Y101-time-out-hides-half-a-step.md) counted it.

**Fix.** A stage whose own future is complete takes nothing.

**Test.** The case `too-late skipped saves` of Y101's test failed without the fix.

**Cost.** It is that of Y101.
