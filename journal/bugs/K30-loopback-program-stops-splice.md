# K30. Another program on loopback's egress hook stops the resume of a peer on the same host

Status: open

**Found by** the developers, by [reading the kernel's source](../checking-the-sources.md).

**How it shows.** A terminal on the gateway's own host gets no reply after a restart, if a program behind ours
on that hook returns `TC_ACT_OK`. The test is the first run of it.

**Cause.** By the source, that verdict clears `tc_index`, which carries the stage of a segment that the filter
has made.

**To try.** On loopback, set `tc_classid` and return `TC_ACT_OK` ourselves. The kernel copies that field to
`tc_index`.

**Test.** `test_a_local_peer_resumes_beside_another_program_on_loopback` in `tests/known/test_hosts.py`, which
is expected to fail.
