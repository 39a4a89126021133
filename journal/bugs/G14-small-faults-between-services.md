# G14. Small faults between services

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found four.

The first is fixed. With one port on two addresses, a gateway could listen on the wildcard or on the
other service's address, which kept that service from listening, and the other's ticket gave
`session_owned` in place of `foreign_ticket`. The library did not know the service's address. The
welcome now has it, for a library that asks, and `listen()` fails with `wrong_address` where the port is
shared. Binding to the service's address in place of a wildcard was rejected, since that address may
come to the host later. The test is `test_no_owner_listens_on_or_resumes_another_services_address` in
`tests/daemon/test_listeners.py`.

The second is fixed too. A service that was added took the index of one that had been removed, and its
user was shown that one's ended sessions. An index is now free only once no entry has it, which costs one
scan of the table when a service is added. `test_a_new_service_has_no_ended_sessions` in
`tests/daemon/test_upkeep.py` shows it.

The refusals of too many owners or connections ended with "the session table is full". That error's text
now names all three limits.

The last was that root's refused start left a store of root's, because the store's id was drawn before
the daemon was asked. A server that has no store now asks as an observer before it makes any file. That
costs one more connection to the daemon at a first start. `test_a_refused_gateway_makes_no_store` in
`tests/server/test_missing_stores.py` failed without the fix.
