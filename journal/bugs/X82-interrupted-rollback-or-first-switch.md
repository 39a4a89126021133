# X82. gateway-switch could not go back after an interrupted first switch or rollback

Status: fixed

**Found by** an independent test of the fixes of [V81](V81-interrupted-switch-cannot-go-back.md) and [V82](V82-switch-keeps-a-release-that-answers-nobody.md), by a model that had not written them.

**How it showed.** The first switch had stopped `gateway.service` and was interrupted in its wait. `--back` failed, all 20 terminals were reset, and both units stayed enabled. An interrupted `--back` that was
run again returned to the bad release.

**Cause.** Both came from those fixes. The script remembered the old unit only in a variable, and `--back` exchanged `previous` before its wait.

**Fix.** `previous` can name the unit, which is disabled as it is stopped, and `--back` returns to it unless the switch has succeeded ([X84](X84-back-to-a-removed-unit.md)). `--back` changes `previous` only once it has succeeded.

**Other designs.** The script could ignore signals, or undo its work at one. But an operator whose login has dropped sees neither, and a `--back` would then go one release too far.

**Tests.** `test_an_interrupted_switch_can_be_taken_back` and `test_an_interrupted_first_switch_can_be_taken_back_to_the_single_unit` in `tests/daemon/test_switch.py`. Both failed without the fix.

**Cost.** A return to `gateway.service` is a restart, with no standby, and the script does not check that the sessions resume.
