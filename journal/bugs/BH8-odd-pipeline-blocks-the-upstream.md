# BH8. One pipeline that could not be rebuilt stopped every answer of an upstream

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** An upgrade could not rebuild one terminal's changed pipeline, and the issuer had an answer for it. All other answers waited behind that for a minute. No release had this.

**Cause.** Since the fix of [NT5](NT5-upgrade-resets-changed-pipelines.md), such a session is compared only with those that made the same change, so none outvoted it. A step that needs a held session waits.

**Fix.** Once a step is waiting for it, it is compared with all stored sessions, and is reset at the next review if as many were rebuilt. More than three such sessions still stop the first start, for a rollback.

**Wrong turn.** Giving the step null for a held session would drop an answer to a session that a rollback revives.

**Test.** `test_a_pipeline_that_cannot_be_rebuilt_does_not_hold_up_the_step_that_needs_it` in `tests/java/test_netty_strains.py`.

**Cost.** A rollback cannot save such a session once it has held up an upstream for 2 s.
