# BZ4. After the daemon's restart, `verify` calls a host with a frozen gateway well

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** A wrong verdict of a tool. `docs/cli.md` says that `verify` fails if "a worker is frozen now", and the manual's rollout of a new daemon relies on it.

**How it shows.** A gateway with 50 idle terminals is stopped by SIGSTOP, and the daemon is restarted. `holdfast verify --watch 30` says "This host has been well" and exits with 0, in 2 of 2 runs. In a third run, without `--watch`, `status` showed two disconnected owners and `HoldfastGatewayFrozen` was firing while `verify` passed.
By reading, a request that waits for 5 s would make it fail as `commits_stalled`, so it takes a quiet host or a short look. The shipped units' watchdog would also end such a freeze.

**Control.** Without the daemon's restart, it fails with "an owner has been frozen" (one run). 0.5.0 has the bug too (one run).

**Cause.** A frozen owner cannot rejoin the new daemon, and so has no health page. `gather()` in `src/daemon/admin/inquiries.cpp` counts it as active. The alert was given `disconnected_owners` for this case, and the verdict was not.

**Script.** `frozen_gateway_passes_verify.py` in `tests/finds/tools`.

**Fix.** `verify` reports `frozen` for an active owner that has not rejoined a daemon which started over 5 s ago.

**Test.** `test_verify_finds_a_gateway_that_froze_before_the_daemons_restart` in `tests/daemon/test_health.py`.

**Cost.** None.
