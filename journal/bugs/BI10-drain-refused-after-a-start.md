# BI10. `holdfast drain` says that a gateway which has just started cannot be drained

Status: fixed

Found by an independent test of the operator's tools and procedures, by a model that had not written them, at 8d182c93.

- **Kind:** a wrong answer of a tool, which also advises resetting the sessions. 5c613f5 has it too.
- **Promise:** P-ops-6: programs on steps or handlers can be drained unchanged.
- **Trigger:** `holdfast drain` runs as soon as the restarted reference gateway has answered a terminal.
- **Seen:** 2 to 4 of 10 drains failed with "cannot be drained, since it does not ask for the rate" (3 of 3 runs).
- **Control:** the command waits for 2 s, and none of 10 is refused.
- **Cause, by reading:** `Admin::drain` takes the listeners from the owners as they are now, but `heeding_drain` from the monitor's last sample, which lacks the new owner.
- **Script:** `drain_refused_after_a_start.py`.

**Fix.** An owner that asks for the rate counts, whatever its standing was at the last sample.

**Test.** `MonitorTest.AnOwnerThatHasBegunToServeSinceTheLastSampleCanBeDrained`, which fails without the fix. The script then held too.
