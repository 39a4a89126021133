# O4. After a change of address or port, stored sessions never end

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** Every stored session was retried for ever with `foreign_ticket`. Its acknowledged messages were never delivered, and its upstream was never dialled.

**Cause.** That error does not end a session, since the address may come late or the service may be the wrong one, and the retries had no end. [S3](S3-twin-upstreams-swap.md) has the upstream's part.

**Fix.** A ticket that names this service's file of version records is ours, whatever its port. The server ends any other foreign one a hold time after its start, when nothing can be left of the session anywhere.

**Tests.** `test_sessions_end_after_the_service_has_moved_to_another_port` and `test_sessions_of_an_address_that_is_gone_end_after_a_hold_time` in `tests/server/test_lineage.py`.

**Cost.** None. The wait starts again with each start of the server.
