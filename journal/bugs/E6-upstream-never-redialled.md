# E6. An upstream is not dialled again until its closed step commits

Status: fixed

**Found by** an independent test of steps, by a model that had not written them.

**How it showed.** A relay sends again what the issuer's closed step lists, and rolls that step back while there is no connection. After one restart of the
issuer, nothing was ever dialled.

**Cause.** Steps keep an ended link until its closed step commits, and the slot counted as taken while any link existed.

**Fix.** An ending link no longer holds its slot. [S3](S3-twin-upstreams-swap.md) has the account and the cost.

**Test.** `test_an_upstream_is_dialled_while_its_closed_step_waits` in `tests/server/test_upstreams.py`.
