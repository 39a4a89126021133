# NT11. Undoing a step that grew a kept `HashMap` reset the session

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** When the step that added a 13th entry lost a race, its session was reset for a change outside its steps.

**Cause.** The map kept its larger table, so its entries came back in another order than the snapshot had.

**Fix.** A new snapshot is taken after each undo.

**Test.** The case `grown-map` of `test_an_attempt_that_loses_a_race_leaves_nothing_behind` in `tests/java/test_netty_attempts.py`, seen to fail
without the fix.

**Cost.** One more snapshot for each undone step.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
