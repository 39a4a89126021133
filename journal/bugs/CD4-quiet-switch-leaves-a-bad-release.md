# CD4. On a host with no sessions, `gateway-switch` leaves a release that crashes at its takeover

Status: open

**Found by** an independent test of the last fixes before 0.6.0, by a model that had not written them.

**Kind and promise.** Lost service after a bad release. The switch is to take back a release that does not serve. It is no regression, since ef6499bb does the same (1 run).

**How it shows.** A release stands by well, and its `on_start` throws. No terminal is connected during the switch. The script exits with 1 and says nothing, the bad release stays chosen, and none of 20 new terminals is answered (3 of 3 runs).
This used the kit's stand-in for systemd, in which a start fails if the program ends before it is ready. Real systemd was not tried.

**Control.** With 20 terminals connected, the good release is brought back (1 run). Release 0.5.0 was not run.

**Cause.** By reading, `has_resumed` passes when nothing is held. `systemctl start gateway@$new-2` then fails, and `set -e` ends the script before its watch and without `take_back`.
For the first of those reasons, a switch that is interrupted there and run again says that nothing has changed, and also leaves the bad release (1 run, and 1 at ef6499bb).

**Script.** `quiet_switch_leaves_a_bad_release.py`, with the kit of `tests/finds/tools`.
