# SR10. One terminal's hang-up raises `HoldfastSessionsLost`

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** With `abandoned = "drop"`, one terminal that hangs up around a crash raises the critical `HoldfastSessionsLost`.
A hang-up during the outage was also listed as `aborted` and not as `abandoned`, which was not traced.

**Cause.** The rule leaves out the peer's other reasons, but not `abandoned`.

**Fix.** The rule leaves that reason out. The hang-up that was listed as `aborted` is still not traced.

**Test.** The healthy host of `tests/daemon/alerts_test.yml`.
