# K43. Some set-ups of the host stall or lose sessions

Status: open

**Found by** the developers, who listed them in [the manual](../../docs/hosts.md).

**How it shows.** A session stalls under a new IPsec policy. It cannot resume if `tcp_timestamps` or
`tcp_window_scaling` has been turned off, if a rule rejects the resume's SYN or limits the rate of SYNs, or if
`tcp_fwmark_accept` leaves no unmarked route. A peer that demands a high TTL gets 64 after a table loss.

**Cause.** A resume passes through the host's stack as a new connection, and the version record lacks the TTL.

**To try.** Reset a session that IPsec has covered, refill the TTL from the record, let the unit write the two
sysctls, and have `holdfast check` name any rule that stops a replayed SYN.

**Test.** `test_the_ttl_of_a_held_session_outlasts_a_table_loss` and
`test_a_limit_on_syns_spares_resumes_or_is_named` in `tests/known/test_hosts.py`, which are expected to fail.
The other set-ups have no such test.
