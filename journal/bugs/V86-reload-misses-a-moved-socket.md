# V86. `systemctl reload holdfast` fails if `socket` is not the default

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The command fails with an error that names the default path, and the running configuration stays. Nothing is lost.

**Cause.** The unit runs `holdfast reload`, which finds the daemon only by `HOLDFAST_SOCKET`.

**Fix.** `holdfast reload --config FILE` finds the daemon by that file's `socket`, and the unit uses it. A SIGHUP would need no path, but systemd could then not report a file that was refused.

**Test.** `test_the_units_reload_finds_a_socket_that_has_been_moved` in `tests/daemon/test_config.py` failed before.

**Cost.** A file that cannot be parsed is now refused by the command, so the daemon's log does not have it. The unit's does.
