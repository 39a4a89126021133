# M2. A gateway that could not bind silenced the server that had the port

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it, with a plain
server of another user and a gateway that was started too early. The fix of
[K15](K15-another-user-gets-new-connections.md) dropped that server's SYN-ACKs because the gateway had
declared the address. The filter now does so only while the service has sessions.

`test_a_gateway_that_cannot_bind_leaves_a_running_server_alone` in `tests/daemon/test_security.py` shows
it. In an outage with no session at all, another user can have the port.
