# BC4. A `gateway-switch` that is interrupted and run again takes a bad release "back" to itself

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it shows.** A switch is killed during its watch, and the operator gives the same command again. The release then resets sessions, because its `--max-memory` is too low. The script ran unchanged but for its folders, on a stand-in for systemd. The command said "bad did not serve the sessions well" and "bad is running again", exited with 1, and left the bad release running, in 4 of 4 runs. Without the interrupted run, the good release comes back (2 of 2).

**Cause.** By reading. `before` is the program that is enabled now, which on the second run is the new one. `take_back` returns to that, although the link `previous` still names the good one.

**Fix.** The link `proven` names the release from before a switch until that switch has ended either way. The same switch, run again, goes back to that. At first any later switch did, which was [BK3](BK3-failed-take-back-spoils-the-next-switch.md).

**Test.** `test_an_interrupted_switch_that_is_run_again_is_taken_back_to_the_sound_release` in `tests/daemon/test_switch.py`.
