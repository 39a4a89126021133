# V81. After an interrupted gateway-switch, `--back` failed or started the release before the last

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** A bad release held every session, and the operator pressed Ctrl-C in the script's wait. `--back` then said that `previous` was not a program, and all 20 terminals
were reset. After an earlier upgrade, it started the release before the last instead.

**Cause.** Since the fix of [O11](O11-switch-reports-success.md), the script wrote `previous` only after that wait, so that a failed switch would leave it alone.

**Fix.** It writes `previous` before the hand-over, and restores it when it takes a release back. [X82](X82-interrupted-rollback-or-first-switch.md) is what that missed.

**Test.** `test_an_interrupted_switch_can_be_taken_back` in `tests/daemon/test_switch.py`, which failed without the fix.

**Cost.** None.
