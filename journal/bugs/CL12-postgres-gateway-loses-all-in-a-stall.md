# CL12. The PostgreSQL example loses its sessions if the table is lost while its database is down

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** If the table is lost while its database is down for over a hold time, the PostgreSQL example loses every session.
All 20 ended as `hold_expired` under the living gateway. Connections made in such a stall are lost even with the table kept.

**Cause.** By reading, every thread waits in `Database::transact`, so none calls `process_events()` or accepts.

**To try.** Call `process_events()` from a thread that never waits for the database.

**Test.** [`clients/postgres_gateway_loses_all_in_a_stall.py`](../../tests/finds/clients/postgres_gateway_loses_all_in_a_stall.py) shows it, and is expected to fail.
