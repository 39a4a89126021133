# M7. A stateful firewall with no rule for loopback stopped the calls

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. The fix of
[D9](D9-host-stops-the-calls.md) made the calls `untracked`, which such a firewall drops. The daemon now
does that only once its self-test's untracked connection over loopback has been made, and undoes it if
that fails.

`test_calls_pass_a_firewall_that_takes_only_tracked_packets_on_loopback` in
`tests/hosts/test_host_changes.py` shows it. If such a firewall is loaded under a running daemon, it
stops the calls until the daemon restarts. The manual has always asked for loopback to be accepted.
