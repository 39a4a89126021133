# E13. In a stall of the disk, time-outs overtook answers that came in time

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** The example switch declined 17 of 20 payments after a stall of 5 s.

**Cause.** That of [R3](R3-timers-in-a-disk-stall.md).

**Fix.** That of R3.

**Tests.** `tests/server/test_stalls.py`, the cases with rows.

**Cost.** That of R3.
