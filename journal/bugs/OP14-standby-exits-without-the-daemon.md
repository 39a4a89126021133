# OP14. A standby that starts while the daemon is away exits

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** A standby of `serve()` that starts while the daemon is restarting exits, although it should wait.
It exits with 1, and says that the daemon does not answer. Release 0.4.0 does the same.

**Cause.** By reading, the supervisor calls `rehearse()` only once, whereas a single `Server` catches `no_daemon` and waits.

**Fix.** The rehearsal waits for the daemon in the function that every other start uses.

**What failed.** Waiting always made a successor with a mistyped socket wait for ever, which an existing test caught. It waits only if a daemon has left its files beside that socket.

**Test.** `test_one_that_starts_while_the_daemon_is_away_waits_for_it` in `tests/server/test_standby.py`.
