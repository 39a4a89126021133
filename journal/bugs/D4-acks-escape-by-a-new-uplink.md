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

## The guard

The ACK itself is now stopped by a program on the egress hook of the gateway's control group
(`src/filter/exit_guard.hpp`). That hook runs after routing, so it sees the outgoing interface. It needs no
process and no rule, and a socket keeps its group's programs alive, so the FIN of a killed gateway's socket
meets it too. The program drops a TCP segment whose port the rules have not hidden, if its socket is
Holdfast's and its interface is not one that the last daemon covered. With the rules in place it therefore
drops nothing. The daemon names the sockets in a map of socket storage, which a listener passes on, because
another program may use the same bit of the mark.

`tests/qemu/test_exit_guard.py` shows it in IPv4 and IPv6, on Linux 6.1 and 6.12. It runs in a guest, since
it makes control groups. It also shows that the old uplink goes on working, that a later daemon updates the
list of interfaces, and that connections which are served unprotected pass.

It costs one lookup in a map for each packet that the gateway's group sends, and one system call in the
daemon for each socket that it protects. Neither was measured.

## What is left

- A gateway in the daemon's own control group, or in one above it, gets no guard. That group is the whole
  machine's or a login's, and programs would pile up on it. Nor does one whose group the daemon cannot
  reach, as from another container or with version 1 of control groups.
- TIME-WAIT sends without the socket, and so outside the group.
- A host that serves unprotected connections lets segments out by the interfaces that it left uncovered.
- If every hook is lost with the daemon, the next one has new maps, and guards only new sockets.

The first is shown by `test_nothing_uncommitted_is_acknowledged_by_a_new_uplink` in `tests/known`, which is
expected to fail.

## What failed

Another guard was tried first, in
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
reach the socket. A program on the root control group would run
for every socket of every container on the machine. A netfilter link in BPF needs Linux 6.4, and the GPL to
read the interface. Binding each socket to its interface would end failover between uplinks, and a TTL of 1
that the filter raises would still reach a peer on the link.

One cure would need nothing of the host: the filter could shift both sides' sequence numbers from the first
SYN on, so that no peer would accept a socket's own. It changes every handshake, SYN cookies and the rebuild
of a lost table, and could not cover sessions that are open at the upgrade. It was not built.
