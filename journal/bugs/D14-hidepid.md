# D14. With `/proc` at `hidepid=1`, the daemon admitted no gateway

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it, with the
packaged unit's capabilities.

Reading another user's process failed with EPERM, which the daemon took for an error. It now treats that
as it does `hidepid=2`, and learns of the process's end from its pidfd alone.

`test_owners_are_admitted_when_proc_hides_other_users` in `tests/daemon/test_security.py` shows it. On
such a host a dying owner counts as alive until it has exited.
