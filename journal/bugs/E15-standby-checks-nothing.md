# E15. A standby on Steps or Server skips the checks of its start

Status: fixed

**Found by** an independent test of steps, by a model that had not written them.

**How it showed.** A standby with an address that the host does not have logged `standing by`. The old release was then stopped, and no new terminal was served.

**Cause.** Only `serve()` and a takeover rehearsed the start.

**Fix.** Any server that is no worker of `serve()` rehearses before it says that it stands by. Workers are left out, since every restarted worker is a standby for a moment and must not
need the daemon for that. For the same reason, a standby that finds no daemon keeps following the store and rehearses later: its predecessor may only be dying.

**Test.** `test_a_standby_on_steps_that_could_not_serve_ends` in `tests/server/test_supervision.py`.

**Cost.** None.
