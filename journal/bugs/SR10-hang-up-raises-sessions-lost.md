# SR10. One terminal's hang-up raises `HoldfastSessionsLost`

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** With `abandoned = "drop"`, one terminal that hangs up around a crash raises the critical `HoldfastSessionsLost`.
A hang-up during the outage was also listed as `aborted` and not as `abandoned`, which was not traced.

**Cause.** The rule leaves out the peer's other reasons, but not `abandoned`.

**To try.** Leave that reason out too.

**Test.** [`sources/one_hang_up_raises_sessions_lost.py`](../../tests/finds/sources/one_hang_up_raises_sessions_lost.py) shows it, and is expected to fail.
