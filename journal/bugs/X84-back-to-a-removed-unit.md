# X84. `gateway-switch --back` stopped the pair for a unit that had been removed

Status: fixed

**Found by** an independent test of the fix of [X82](X82-interrupted-rollback-or-first-switch.md), by a model that had not written it.

**How it showed.** After the move from `gateway.service`, the operator removed that unit, and later ran `--back`. Nothing was left running, and all 20 terminals were reset.

**Cause.** That fix let `--back` return to the unit at any time before the next switch. The unit cannot stand by, so the script stopped the pair before it knew that the unit could start.

**Fix.** A first switch that succeeds forgets the unit, so `--back` then fails and changes nothing, as in 0.3.0. After an interrupted one, the unit is enabled before the pair is stopped, which fails if the unit is missing.

**Test.** The end of `test_a_single_unit_is_replaced_only_by_a_release_that_resumes_its_sessions` in `tests/daemon/test_switch.py`, which failed without the fix. The order of the two commands has no test.

**Cost.** After a successful move, a return to the single unit is made by hand.
