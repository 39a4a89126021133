# D11. After `detach`, a running gateway could lose every new terminal

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it, after a
change of `mark` and after a rebuilt filter.

The listener kept the mark and the socket filter that an earlier daemon had given it. The library now
sends its listeners along at each rejoin, and the daemon marks and guards them again. The old bit stays
set.

`test_a_running_gateways_listener_follows_a_new_filter` in `tests/daemon/test_upkeep.py` shows it. It
needs the new library as well as the new daemon.
