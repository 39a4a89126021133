# D2. A container's daemon took over the host's tables

Status: partly fixed

An independent test of the daemon and the host, by a model that had not written them, found it. A veth
end that is moved into a container takes its tcx programs along, and a daemon there adopted the host's
tables through them, which cost the host all its sessions.

Each program now carries the cookie of its daemon's network namespace. A daemon treats one from another
namespace as dormant, and so replaces it and never adopts its tables. A program with no such label is
taken for our own, or the upgrade would lose every session.
`test_a_containers_daemon_leaves_the_hosts_tables_alone` in `tests/hosts/test_host_changes.py` shows it.

With no daemon in the container, such an interface still keeps its generation's tables in memory. The kernel
announces the move only afterwards, and to take the filter off the daemon would have to enter the container's
namespace. `test_an_interface_that_leaves_the_host_loses_the_filter` in `tests/known/test_daemon.py` is
expected to fail.

We tried covering a veth end, a macvlan or a VLAN only once it is up or has an address, since container engines
move theirs before that. A standby link looks just the same, which caused [Z21 and
Z22](Z21-standby-link-not-covered.md). They are worse than this bug, so that was undone.
