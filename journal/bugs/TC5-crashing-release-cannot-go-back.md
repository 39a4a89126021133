# TC5. A release that keeps crashing cannot be taken back to 0.6.0 once it has shelves

Status: open

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at e8cf819b.

**How it shows.** A gateway with 2,000 sessions goes from 0.6.0 to a release on the new library, which serves for 8 s and then crashes at each start. It is stopped with SIGTERM, and 0.6.0 is started. That refused the store's format, and
resumed none of the sessions, in 2 runs of 2. The same stop of a sound gateway, alone or with its standby, let 0.6.0 resume all of them in 7 runs of 7.

A 0.6.0 that is left as the standby goes on saying that it stands by after the shelves have formed, and exits when it should take over. By its script, `gateway-switch` would bring the bad release back, and its `--back` would change nothing.

**Cause.** Only the erasure after a worker's orderly stop takes [shelves](../idle-sessions.md#going-back-to-060) down. A release that cannot run has no such stop, and no command does it.

**Test.** `tests/finds/shelves/take_back_meets_shelves.py`.

**Why the obvious cure waits.** A command that only called `erase_dead_data()` would write to a store that nobody has admitted. Its new batches would raise an old copy's position, and without the host's marks it could also choose the wrong one of two copies.
So the command must run the preflight against the daemon first, as the service's user and with its keys, and pass the admitted position to the erasure. The supervisor could do the same at a stop that finds its workers dead.
