# BZ7. The shipped unit never starts a Stream program whose workers are child processes

Status: open

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** A unit that hangs. `docs/integrating.md` says that under the shipped units the library tells systemd that the program is ready, and feeds the watchdog. The README advises a process for each store. It is a remainder of FR13.

**How it shows.** A parent starts two processes, each of which runs the Redis example on a store of its own. Under `gateway.service` and real systemd they serve, but `systemctl start` hangs and the unit stays `activating`, with no watchdog (2 of 2 runs). systemd logs that it has refused both notices.
By reading, `gateway-switch` would wait for ever with its lock, since `TimeoutStartSec` is infinite, and so would a program that a shell script starts without `exec`.

**Control.** The same program is ready at once if it serves in the main process (one run). At 0.5.0 no Stream program got ready.

**Cause.** With `Type=notify`, systemd hears only the main process, which has no `Owner`. `sd_watchdog_enabled()` is also false in a child.

**Script.** `forked_streams_never_get_ready.py` in `tests/finds/field`.

**Why it stays.** `NotifyAccess=all` alone would make the unit ready at its first child, and then have it killed by a watchdog that nobody feeds. If the children fed it, one would hide another's freeze.
Nothing was tried in code. The manual now says that such a parent must report for itself. The script is expected to fail.
