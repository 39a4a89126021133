# K43. Some set-ups of the host stall or lose sessions

Status: partly fixed

**Found by** the developers, who listed them in [the manual](../../docs/hosts.md).

**How it shows.** A session stalls under a new IPsec policy. It cannot resume if a rule rejects the resume's SYN or limits the rate of SYNs, or if
`tcp_fwmark_accept` leaves no unmarked route. Under the packaged unit it could not if `tcp_timestamps` or
`tcp_window_scaling` had been turned off. A peer that demands a high TTL got 64 after a table loss.

**Cause.** A resume passes through the host's stack as a new connection. The unit made all of `/proc/sys` read-only, and the refill ignored the TTL.

**Fix.** The refill takes the TTL from the socket options in the record, or else the host's default. The unit may write the two
settings. `holdfast check` follows the input chains as a SYN would, and names a limit that it meets.

**Tests.** `test_the_hop_limit_of_a_held_session_outlasts_a_table_loss` in `tests/hosts/test_made_segments.py` and `test_a_limit_on_syns_is_named` in
`tests/hosts/test_host_changes.py`, which failed without the fix, and `test_the_session_resumes_although_its_options_have_been_turned_off` in `tests/qemu/test_systemd.py`.

**What is left.** The rule is only named, so `test_a_limit_on_syns_spares_resumes` in `tests/known/test_hosts.py` is expected to fail. To spare the replayed SYN,
Holdfast would have to take it round the host's own rules, which it never does. A session under a new IPsec policy is not reset, since it goes on if the policy is
withdrawn, and `holdfast status` names that policy. A hop limit that comes from a route, or in IPv6 from one interface, is not refilled.
