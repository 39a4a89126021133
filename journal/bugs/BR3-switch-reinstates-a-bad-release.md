# BR3. `gateway-switch` puts a bad release back if one terminal is switched off

Status: fixed

**Found by** an independent test of the operator's tools and procedures before 0.6.0, by a model that had not written them.

**How it shows.** A new release resets its sessions, one terminal is unreachable, and the others do not dial again within 30 s.
The sound old release ran for 30 s. The script then said "good cannot serve, so bad stays", and enabled the bad one again. None of 20 terminals that dialled again was answered, in 3 of 3 runs on the stand-in for systemd.
With that terminal on, the old release stays. So it does with the script of 0.5.0 and the terminal off.

**Cause.** `take_back` now judges the old release by `has_resumed`. `is_serving` fails if a session is being resumed and none is live, which is just the state that the bad release leaves.

**Fix.** Before it brings the old release back, the script counts the sessions that the new one was still trying to resume. The old release needs a live session only if it leaves more than those.

**Test.** `test_a_terminal_that_cannot_be_reached_does_not_undo_the_way_back` in `tests/daemon/test_switch.py` failed before.

**Cost.** None.
