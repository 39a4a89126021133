# Q10. With the daemon away, connections were accepted after a gateway with no session had gone

Status: fixed

**Found by** an independent test of the latest fixes, by a model that had not written them.

**How it showed.** The connections hung until a daemon came back, where 0.3.0 refused them.

**Cause.** The fix of [N3](N3-stale-verdict-refuses-a-syn.md) made each sweep clear `Prospect::vacant` while the service
listened, and only a sweep sets it.

**Fix.** A first fix made the sweep leave the flag alone while the service has no session. That missed a gateway whose sessions
had ended. The filter now counts each service's inbound sessions itself, and lets a refusal through at zero. A move of the
table counts them anew. The flag stays, since the count includes connections that were accepted in the outage, and those
would keep each other going.

**Tests.** `test_a_gateway_whose_sessions_have_ended_leaves_a_closed_port` and
`test_the_port_stays_open_until_the_last_session_of_an_earlier_table_ends` in `tests/daemon/test_absence.py`. Both failed without the fix.

**Cost.** One atomic addition when a session opens, and one when it ends.
