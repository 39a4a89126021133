# D1. A gateway served addresses and ports on which it did not listen

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it. With one
live session, a gateway on `127.0.0.1:7000` served remote terminals, one on `0.0.0.0` served IPv6 past
an IPv4 allow-list, and in an outage of one port's program the other port's program got its terminals.

The filter answered every SYN that the kernel refused on a service's port, as long as the service had a
session, and the daemon offered the connection to any owner that listened anywhere.

The map `hf_listeners` now has the addresses that owners have declared, and the filter stands in only
for those. New tables share it with those that they replace. The daemon offers a connection only to an
owner with an open listener that would have accepted it, which it checks against the kernel's list of
listeners. An address stays while the service has held sessions or an owner that has yet to rejoin, and
for 5 s more, since a successor may resume first and listen afterwards. Where the map is new, after a
loss of the filter or the upgrade from 0.3.0, the local addresses of the held sessions stand for it.
Until the first sweep of such a table, an unknown address gets silence and not a refusal.

No longer counting live sessions as a reason to stand in was rejected: the daemon learns of a crash
late, so SYNs would be refused just after one. Keeping the addresses in the owners' files was not
needed, because the map outlives the daemon.

`tests/daemon/test_listeners.py` shows it in its first three tests. The table's layout is now 6, and the
first start moves the sessions. Each sweep and each batch of offers lists the host's listeners. A
connection that is accepted for an address to which no program returns is reset at the end of its hold,
and not before.
