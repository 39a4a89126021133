# SR8. One unreachable terminal makes a sound restart raise a critical alert

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** One unreachable terminal on the gateway's link makes a sound restart raise `HoldfastSessionsHeld`.
The others were served after 0.1 s, but the recovery was still open after 25 s.

**Cause.** By reading, `holdfast_recovery_seconds` runs while any session is held, even one that the gateway keeps trying to resume.

**Fix.** The alert also needs `holdfast_unattended_sessions`, which leaves out those that an owner is resuming.

**Test.** `test_only_sessions_that_nobody_is_resuming_are_unattended` in `tests/daemon/test_metrics.py`, and `alerts_test.yml`.
