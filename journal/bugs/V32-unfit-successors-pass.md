# V32. Two successors that could not serve passed their checks

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A handler stood by for steps whose messages were waiting, and failed once they had stopped. And `--take-over` on a backup's directory fenced the healthy gateway, and reset all its terminals.

**Cause.** The first check was made only by the event loop. In the second case the directory was free, so nothing was checked.

**Fix.** The rehearsal of a handler refuses such a store. A takeover that finds its store free and its sessions taken first asks the marks, and is refused if it is an old copy.
Messages that come after a standby's check can still stop it later.

**Test.** Both tests in `tests/server/test_unfit_successors.py`, which failed without the fix.

**Cost.** To go back to an old copy on purpose, the running server must be stopped first.
