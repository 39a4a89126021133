# CL12. The PostgreSQL example loses its sessions if the table is lost while its database is down

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** If the table is lost while its database is down for over a hold time, the PostgreSQL example loses every session.
All 20 ended as `hold_expired` under the living gateway. Connections made in such a stall are lost even with the table kept.

**Cause.** Every thread waited in `Database::transact`, so none called `process_events()` or accepted.

**Fix.** Each transaction has a thread of its own, and its worker goes on with both while it waits. The manual now asks for that.

**Test.** `test_connections_are_accepted_while_a_transaction_waits` in `tests/examples/test_postgres_sessions.py`. The script has the lost table.

**Cost.** A thread is started for each batch.
