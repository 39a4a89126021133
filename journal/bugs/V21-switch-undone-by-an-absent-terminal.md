# V21. gateway-switch took a sound release back because one terminal could not be reached

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** One of 50 terminals on the host's link was switched off. The other 49 were served, but the script failed and brought the old program back.

**Cause.** The fix of [O11](O11-switch-reports-success.md) waits until no more sessions are held than before. Such a terminal is live before the hand-over, and held for 15 minutes after it.

**Fix.** `holdfast sessions` says whether a running gateway is trying to resume a held session, and the script counts only the others. If every attempt fails, so that none is
live, it still goes back.

**Test.** `test_a_terminal_that_cannot_be_reached_does_not_undo_a_switch` in `tests/daemon/test_switch.py`, which failed without the fix.

**Cost.** None.
