# V29. A second start on an old copy lost the steps that the real store had inherited

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** An old copy was started, then the real store with its steps unfinished, and both again. Five acknowledged messages got no step.

**Cause.** The real store had claimed those sessions' ends in their version records. A claim does not say whose it is, so it then took its own for the old copy's.

**Fix.** The batch that inherits a session also saves a flag in it. The flag counts only in a copy that was displaced, so a backup of that copy gains nothing by it.

**Test.** `test_inherited_steps_survive_a_second_mistake` in `tests/server/test_lineage.py`, which failed without the fix.

**Cost.** An entry for each inherited session.
