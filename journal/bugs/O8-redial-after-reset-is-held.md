# O8. The return to a plain gateway hangs terminals that redial at once

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** After the documented stop and `holdfast reset`, the filter accepted the redials and held
them for a gateway that never came. None of 50 was served within 15 s, and the last after 60 s.

**Cause.** The service is marked as vacant only by the next sweep, up to a second after the RSTs.

**Fix.** If a `reset` takes every session that a service's absent application had, it marks the service as vacant before each batch of
RSTs leaves. A lock keeps a sweep that counted earlier from undoing that. Between the batches of a slow reset a sweep can still let a redial
in, so at the end the command also resets the connections that were held meanwhile. Resetting held connections whenever an ordinary listener
appears was not tried, since it would let another user end them.

**Test.** `test_a_terminal_that_dials_again_at_the_operators_reset_is_refused` in `tests/wire/test_unanswered.py`. It fails with 0.3.0, but
the count of [Q10](Q10-accepted-after-an-idle-gateway.md) now passes it alone. `test_the_last_stored_sessions_reset_closes_the_port_and_spares_other_connections` in
`tests/hosts/test_no_listener.py` fails with only this fix taken out.

**Cost.** Such a reset reads the table up to three times, and may wait for a sweep. For a handshake that is under way when the
command ends, see [Q25](Q25-connections-outlast-the-outage.md).
