# D4. ACKs escaped by a new uplink, and the next daemon reset nothing

Status: partly fixed

An independent test of the daemon and the host, by a model that had not written them, found it. With the
daemon down, the ruleset was flushed and a new uplink took the route, while input still came by the old
one. The kernel acknowledged uncommitted input, and after a crash those sessions hung.

The next daemon looked only at the interface that each entry had last seen, which no escaped segment
updates. A daemon that finds no rules now also asks the kernel for each session's present route, and
resets those that leave by an interface with no filter.
`test_sessions_whose_route_took_a_new_uplink_without_rules_and_daemon_are_reset` in
`tests/hosts/test_host_changes.py` shows it. Such a start makes one route lookup for each session. A
route that has moved back by then is not noticed.

The ACK is still early. A guard that outlasts both the flush and the daemon was tried, in
`journal/experiments/lasting-guard/`. An owned nftables table survives a flush for as long as any
process has the netlink socket that made it, so the daemon could hand that socket to the gateways. The
experiment shows that this holds the ACKs back while the gateway lives. It also shows why that is no
cure: when the gateway is killed the table goes with it, and the orphaned socket's FIN acknowledges
everything that was read. A table that a frozen gateway kept could also be neither changed nor removed
by any later daemon or by `detach`.

The other places were ruled out by reading. A table with `persist` loses its protection with its owner.
An IPsec policy that blocks by mark needs exceptions by interface, which would bypass the host's own
policies. A routing rule would have to repeat all of the host's. The filter cannot look a route up
without a helper that needs the GPL declared, and could in any case act only on input that has yet to
reach the socket. A program on the root cgroup's egress hook would do it, since it sees the outgoing
interface and needs no process. But it would run for every socket of every container on the machine, and
each daemon of the test suite would leave one there, so it was not built.

What is left is shown by `test_nothing_uncommitted_is_acknowledged_by_a_new_uplink` in `tests/known`, which is expected to fail.
