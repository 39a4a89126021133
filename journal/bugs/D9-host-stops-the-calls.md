# D9. The host's set-up could stop the library's calls

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found that a
masquerade rule with no interface, a small MTU on loopback or a full conntrack table stopped the calls,
so that the next crash lost every session.

The daemon's rules now exempt the calls from conntrack, by their magic number, which keeps both NAT and
a full table away from them. A call socket never fragments, and halves a batch that the MTU has no room
for.

`test_calls_reach_the_filter_on_any_loopback_device` in `tests/hosts/test_host_changes.py` shows the
first two. The full table has no test, since its limit belongs to the whole machine. A firewall now sees
the calls as `untracked`, as it does the self-test.
