# Q5. A gateway that could not bind, but had an upstream, silenced the server that had the port

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. The fix of
[M2](M2-failed-bind-blocks-a-running-server.md) guards a port only while the service has sessions, and a
session to an upstream counted. It says nothing of who should have the port, so only inbound sessions count
now, both in the daemon's census and when the filter sees one open.

`test_a_gateway_that_has_only_an_upstream_leaves_a_running_server_alone` in `tests/daemon/test_security.py`
shows it. The cost is that new connections are refused in an outage in which only upstreams are held, as they
are in one with no session at all.
