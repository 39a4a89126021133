# D2. A container's daemon took over the host's tables

Status: partly fixed

An independent test of the daemon and the host, by a model that had not written them, found it. A veth
end that is moved into a container takes its tcx programs along, and a daemon there adopted the host's
tables through them, which cost the host all its sessions.

Each program now carries the cookie of its daemon's network namespace. A daemon treats one from another
namespace as dormant, and so replaces it and never adopts its tables. A program with no such label is
taken for our own, or the upgrade would lose every session.
`test_a_containers_daemon_leaves_the_hosts_tables_alone` in `tests/hosts/test_host_changes.py` shows it.

With no daemon in the container, such an interface still keeps its generation's tables in memory.
Attaching only to interfaces that are up would mend the usual case, but at boot the filter has to be on
a link before it comes up.
