# OP14. A standby that starts while the daemon is away exits

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** A standby of `serve()` that starts while the daemon is restarting exits, although it should wait.
It exits with 1, and says that the daemon does not answer. Release 0.4.0 does the same.

**Cause.** By reading, the supervisor calls `rehearse()` only once, whereas a single `Server` catches `no_daemon` and waits.

**To try.** Share that wait.

**Test.** [`tools/standby_exits_without_the_daemon.py`](../../tests/finds/tools/standby_exits_without_the_daemon.py) shows it, and is expected to fail.
