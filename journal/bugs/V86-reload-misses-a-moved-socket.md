# V86. `systemctl reload holdfast` fails if `socket` is not the default

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The command fails with an error that names the default path, and the running configuration stays. Nothing is lost.

**Cause.** The unit runs `holdfast reload`, which finds the daemon only by `HOLDFAST_SOCKET`. The manual now says that the unit needs that variable too.

**Why it stays.** A SIGHUP would need no path, but systemd could then not report a file that was refused. The command would have to read the path from the configuration, for which it has no option. That was not built.

**Test.** `test_the_units_reload_finds_a_socket_that_has_been_moved` in `tests/known/test_daemon.py` is expected to fail.
