# M3. A fallback to plain TCP lost its SYN cookies while sessions were held

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. A SYN cookie
has no socket, so the fix of [K15](K15-another-user-gets-new-connections.md) took each for a stranger's.
Passing them all would let a stranger through who fills its own queue. So each sweep now tells the
filter whether all the ordinary listeners on the service's ports are root's or its user's.

`test_the_services_own_user_may_serve_plain_tcp_while_sessions_are_held[syn-cookies]` in
`tests/daemon/test_security.py` shows it. A new listener's cookies are dropped until the next sweep.
