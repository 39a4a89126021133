# Q25. Connections that were accepted in an outage stayed held after it had been given up

Status: fixed

**Found by** an independent test of the guards and the later fixes, by a model that had not written them.

**How it showed.** Terminals that redialled at the RST that ended their hold were held for a second hold time, although a plain gateway had started. So were those whose
handshake was under way at a `holdfast reset`.

**Cause.** The fix of [O8](O8-redial-after-reset-is-held.md) stops the filter from accepting, and only for that command. Whatever has been accepted by then has a hold time of its own.

**Fix.** Each sweep looks for a service that has no listener and no stored session left, and whose sessions were ended during this outage. If their hold expired, it resets all
connections that no application has taken. If an operator reset them, it resets those that opened afterwards, since the operator has spared the others.

**Other designs.** The filter could refuse a handshake's last ACK while the service is vacant. That misses the redials which come before the sweep, and would reset a first
connection whose gateway merely crashed.

**Tests.** `test_a_connection_from_the_outage_is_reset_when_the_sessions_hold_expires` and `test_a_handshake_that_is_under_way_at_the_operators_reset_is_not_held` in
`tests/hosts/test_no_listener.py`. Both failed without the fix.

**Cost.** A connection that opens late in an outage is now reset with the last stored session, and not a hold time after it opened.
