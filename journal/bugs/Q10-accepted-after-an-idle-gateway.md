# Q10. With the daemon away, connections were accepted after a gateway with no session had gone

Status: partly fixed

An independent test of the latest fixes, by a model that had not written them, found it. The connections hung until a
daemon came back, where 0.3.0 refused them.

The fix of [N3](N3-stale-verdict-refuses-a-syn.md) made each sweep clear `Prospect::vacant` while the service
listened, and only a sweep sets it. Now a sweep leaves the flag alone while the service listens and has no
session, and writes nothing unless something differs, so it does not undo the filter's clearing.
`test_without_the_daemon_a_gateway_that_never_had_a_session_leaves_a_closed_port` in
`tests/daemon/test_upkeep.py` shows it.

A gateway that has had a session still leaves the flag clear. Only a count of sessions in the filter could set
it with no daemon. `test_without_the_daemon_a_gateway_whose_sessions_have_ended_leaves_a_closed_port` in
`tests/known/test_daemon.py` is expected to fail.
