# S11. A plain server does not dial an upstream that was protected

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** A store with a protected upstream was started with `plain`. No connection was made in 30 s, and by the code none would have been for an hour.

**Cause.** A plain server keeps protected sessions for a rollback, and the kept one held the upstream's slot.

**Fix.** Such a link no longer holds its slot. [S3](S3-twin-upstreams-swap.md) has the account.

**Test.** `test_a_plain_server_dials_an_upstream_that_was_protected` in `tests/server/test_upstreams.py`.
