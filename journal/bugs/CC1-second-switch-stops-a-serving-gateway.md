# CC1. A switch that is run again stops a sound gateway, and can leave none

Status: fixed

**Found by** an independent test of the last fixes to the clients and tools, by a model that had not written them.

**Kind and promise.** An outage that the tool itself causes, and lost sessions if nobody ends it within the hold. The manual says "If the new program cannot stand by, nothing changes" (P-ops-8). It is a regression of 49987c48, the fix of BZ8.

**How it shows.** A switch to a sound release is interrupted during its watch, and that release goes on serving. The switch is run again while no new process can start, because a file that each reads at its start is missing. A database that refuses new connections should do the same.
The script stops both serving instances, fails to start the earlier release, and fails to start the one that it has just stopped. It says only "second did not start." None of 20 terminals is answered, and all are held (2 of 2 runs, with the stand-in for systemd).
If only the new release needs that file (`HOW=new`), the serving gateway is replaced by the earlier release and all are answered (one run). By reading, the link `proven` has no age limit, so the second run can come weeks later.

**Control.** If the first switch finishes, nothing changes and all 20 are answered (one run). With the trigger, ef6499bb and 0.5.0 also change nothing (one run each).

**Cause.** When `stand_by` fails and `is_repeated` is true, the script calls `take_back` without asking whether the present instances serve. That stops them before it knows whether the earlier release can stand by.

**Fix.** The release is taken back only if its instances also fail the usual test of having resumed the sessions.

**Test.** `test_an_interrupted_switch_whose_release_serves_is_not_undone_by_a_failed_start` in `tests/daemon/test_switch.py`.

**Cost.** The case of BZ8 waits 30 s before it goes back, with the sessions held.

**Script.** `rerun_switch_stops_a_serving_gateway.py`, with the kit of `tests/finds/tools`.
