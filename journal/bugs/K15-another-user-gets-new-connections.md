# K15. Another user could bind the port in an outage and get its new connections

Status: partly fixed

The manual admitted it, and an independent test of permissions and limits, by a model that had not
written them, read a terminal's request that way.

The filter passed every ordinary listener, so that an operator can fall back to plain TCP. On the way in
it cannot see whose a listener is, but a SYN-ACK carries its socket's user. The filter now drops the
SYN-ACK of an ordinary listener on an address where the service's application is expected (see D1),
unless it is root's or the service's user's. A SYN cookie has no socket, so it is dropped there too.

Replacing that SYN-ACK with the filter's own was rejected, because the stranger's request socket would
then answer the peer's segments. Destroying the listener was rejected too: its owner can listen again,
and keeps the port meanwhile.

[M2](M2-failed-bind-blocks-a-running-server.md) and [M3](M3-fallback-loses-syn-cookies.md) narrowed that:
the rule holds only while the service has sessions, and spares a trusted listener's cookies.

`test_a_stranger_who_binds_the_port_in_an_outage_gets_no_new_connection` in
`tests/daemon/test_security.py` shows it. New terminals wait for as long as the stranger has the port.
While a service has no session, its port is anyone's, as without Holdfast.

**Test of what is left.** [`left/strangers_listener_stalls_new_terminals.py`](../../tests/finds/left/strangers_listener_stalls_new_terminals.py) shows a new terminal's wait, and is expected to fail.
