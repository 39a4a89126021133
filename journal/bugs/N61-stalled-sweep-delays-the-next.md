# N61. One sweep that was kept waiting put the next ones off for many seconds

Status: fixed

**Found by** a test of the resets that failed once on a busy host.

**How it showed.** No tick ended a hold of 2 s. The peer's own segment did, about 10 s later.

**Cause.** The gap between sweeps is a multiple of the last one's cost, which was taken from the clock. So a wait of 1 s for a lock or a processor put the next
sweep 10 s off, or over eight minutes on a calm host. That the failed run had such a wait was read from its log, and not traced.

**Fix.** The cost is the thread's CPU time.

**Test.** `test_a_sweep_that_was_kept_waiting_does_not_put_off_the_end_of_a_hold` in `tests/daemon/test_upkeep.py`, which failed without the fix.

**Cost.** On a host that is short of processors, the sweeps no longer back off.
