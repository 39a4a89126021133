# CL11. After a table loss, a process of 0.4.0 shuts addresses out of newer ones

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss, an idle session of a Stream process on 0.4.0 shuts its address out of the upgraded processes.
About half of 20 new connections had no answer, in one run for 80 s.

**Cause.** By reading, a refill presumes a debt for every session, and the daemon forgives it only for an owner that has named its debts.

**To try.** Drop the presumed debt when an owner that knows no debts takes the session.

**Test.** [`clients/old_process_shuts_addresses_out.py`](../../tests/finds/clients/old_process_shuts_addresses_out.py) shows it, and is expected to fail.
