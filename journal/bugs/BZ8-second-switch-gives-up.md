# BZ8. An interrupted switch that is run again leaves a release that crashes at its takeover

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** An outage that lasts until the operator runs `--back`. The manual says that "an interrupted switch that is run again goes back to the release from before its first run". It is a remainder of BC4.

**How it shows.** A release stands by well, and its `on_start` throws once it takes over. The switch is interrupted while it waits for the sessions, and is run again. It says "bad did not start, and nothing has changed" and exits with 1. That reads as if the old release were serving, but the bad one is still chosen, and none of 20 terminals is answered. It did so in 3 of 3 runs with the stand-in for systemd.
Under real systemd it depends on a race with the crashing instances. Of four guests, two did the same. In a third the script ended at a failed start of its second instance, and also left the bad release and 20 unanswered terminals. In the fourth the instance got ready, and `verify` brought the old release back.

**Control.** A switch that is not interrupted brings the old release back, and all 20 are answered (one run). 0.5.0 was not tried, and has no link `proven` at all.

**Cause.** No gateway serves, so the second run's instance takes over at once and exits before it is ready. The script leaves through the failure of `stand_by`, before it looks at the link `proven`.

**Script.** `rerun_switch_gives_up.py` in `tests/finds/tools`.

**Fix.** The script reads the link `proven` first. If a release that an interrupted switch has left cannot stand by, and [is not serving either](CC1-second-switch-stops-a-serving-gateway.md), the one from before is brought back.

**Test.** `test_an_interrupted_switch_is_taken_back_if_its_release_no_longer_starts` in `tests/daemon/test_switch.py`.

**Cost.** None.
