# D3. Idle sessions could not be resumed once their interface had changed

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it after a
NIC had joined a bridge, and after a route or an address had moved.

A splice replays the peer's SYN on the interface by which its last segment came, and an idle peer never
renews that. Every second attempt now uses the interface by which the new socket's SYN leaves, and the
session keeps the one that worked. Using that one always would break hosts with asymmetric routes and
rules that name the interface.

The test found a second fault. After a handshake that had timed out, the same owner's next attempt was
told `session_owned`, because the filter described a session with an abandoned handshake as live.

`test_an_idle_session_resumes_after_its_interface_has_joined_a_bridge` in `tests/daemon/test_hooks.py`
shows it. Such a session's first resume takes one failed attempt longer.
