# OP11. A program that keeps dying of an exception has no deaths

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** A program that keeps exiting through an uncaught exception counts no deaths, and `verify` calls it well.
The manual's Python program died 12 times in 30 s, and `status` counted none.

**Cause.** By reading, the program releases its store as it unwinds, which the daemon records as an orderly leave.

**Fix.** `verify` also fails if one store has been started six times, however its owners left. `status` counts such a loop under `restarts`, and still not under `owner_deaths`.

**What was rejected.** The library cannot always know that an exception is why its store is being released.

**Test.** `Verify.AStoreMayBeStartedFiveTimesHoweverItsOwnersLeave`.
