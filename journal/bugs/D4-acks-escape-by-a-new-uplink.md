# D4. ACKs escaped by a new uplink, and the next daemon reset nothing

Status: partly fixed

Since 0.5.0 a protected socket sees [shifted numbers](../shifted-numbers.md), so its ACK acknowledges nothing wherever it goes.
`tests/hosts/test_bypass.py` waits until such an ACK has escaped, and then checks the wire and the peer's send queue. The rest of this
page tells of the guards that came first. They remain, since they also stop an escaped RST.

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
another program may use the same bit of the mark. [Q21](Q21-guard-open-after-a-canary.md) and
[Q26](Q26-guard-misses-older-sockets.md) say how it learns which are sessions'.

A group that holds the daemon too, such as a login's or the whole machine's, was at first left alone, because
the guards of short-lived network namespaces would pile up on it. A machine or container has only one first
namespace, so the daemon of that one now guards such a group, and `detach` takes the guard off again.

`tests/qemu/test_exit_guard.py` shows it in IPv4 and IPv6, on Linux 6.1 and 6.12. It runs in a guest, since
it makes control groups. It also shows that the old uplink goes on working, that a later daemon updates the
list of interfaces, and that connections which are served unprotected pass.

It costs one lookup in a map for each packet that the gateway's group sends, and one system call in the
daemon for each socket that it protects. Neither was measured.

## What the guard left

- A gateway gets no guard if the daemon cannot reach its group, as from another container or with version 1
  of control groups. Nor does it if both are in one group, and in a network namespace that is not the first.
- TIME-WAIT sends without the socket, and so outside the group.
- Input that comes with a handshake's last ACK can be acknowledged by an interface that `interfaces` leaves
  out, if the route has moved there since the SYN-ACK.

## Why no guard closes the rest

The application reads from the socket before it commits, so the socket's RCV.NXT is ahead of the commit point,
and any segment of its own says so. Nothing on the input side can undo that. A guard must therefore stand
between the socket and an interface that did not exist when the daemon last ran, and must know that interface.
Linux has four such places: the control group, netfilter, the routing rules and the IPsec policies. The fault
empties netfilter, and the routing rules and policies fail as described below. Without the control group, it is
the same position as when root removes both hook and ruleset with no daemon, and the next daemon resets those sessions likewise.

That leaves what the control group could still do, all judged by reading:

- A shared group in a later namespace could be guarded, but a group holds 64 programs, and nothing tells a
  daemon that another namespace has gone. After 64 such namespaces, nothing else could attach there, systemd
  included. This is a daemon and a gateway started by hand from one login, since units have groups of their own.
- TIME-WAIT never meets a group's program.
- A socket that the handshake's last ACK makes has only its listener's flag, and acknowledges that segment's input
  before the filter can see it. If the guard refused all such sockets the uncovered interface, plain connections
  would stall with no fault. If the filter cut that input off, a peer whose bare ACK was lost would wait a time-out more.

So no guard that we know of closes these. The last design below does.

## What failed

Another guard was tried first, in
`journal/experiments/lasting-guard/`. An owned nftables table survives a flush for as long as any
process has the netlink socket that made it, so the daemon could hand that socket to the gateways. The
experiment shows that this holds the ACKs back while the gateway lives. It also shows why that is no
cure: when the gateway is killed the table goes with it, and the orphaned socket's FIN acknowledges
everything that was read. A table that a frozen gateway kept could also be neither changed nor removed
by any later daemon or by `detach`.

IPsec policies were tried next, in `ipsec_policy.py` there: one allows the mark on each covered interface, and the
last blocks it. That works for IPv4, but IPv6 does not tell a policy the interface, and is blocked everywhere. The
policies also cannot stand down while the rules are in place. So with no fault at all they blocked a segment that a
rule of the host's would have moved to a covered interface, and sent clear text on a host whose default is to block it.

The other places were ruled out by reading. A table with `persist` loses its protection with its owner.
A routing rule would have to repeat all of the host's. The filter cannot look a route up
without a helper that needs the GPL declared, and could in any case act only on input that has yet to
reach the socket. A program on the root control group would run
for every socket of every container on the machine. A netfilter link in BPF needs Linux 6.4, and the GPL to
read the interface. Binding each socket to its interface would end failover between uplinks, and a TTL of 1
that the filter raises would still reach a peer on the link.

One cure would need nothing of the host: the filter could shift both sides' sequence numbers from the first
SYN on, so that no peer would accept a socket's own. It changes every handshake, SYN cookies and the rebuild
of a lost table, and could not cover sessions that are open at the upgrade. Half of it, the shift of the peer's numbers, became the fix.

**Test of what is left.** A socket that was opened under 0.4.0 is not shifted until its next resume. In [`left/old_socket_leaks_an_ack.py`](../../tests/finds/left/old_socket_leaks_an_ack.py), which is expected to fail, all 100 uncommitted bytes were acknowledged. No test shows what the last guard passes.
