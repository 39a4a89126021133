# CL11. After a table loss, a process of 0.4.0 shuts addresses out of newer ones

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** After a table loss, an idle session of a Stream process on 0.4.0 shuts its address out of the upgraded processes.
About half of 20 new connections had no answer, in one run for 80 s.

**Cause.** A new table presumes a debt for every session, and the daemon forgave it only once the store's owner had named its debts. A library before 0.5.0 never does.

**Fix.** The daemon knows such a library by its hello, and takes it to owe nothing once it has recovered.

**Test.** `test_its_idle_session_holds_nobody_back_after_a_table_loss` in `tests/releases/test_older_owners.py` failed without the fix.

**Cost.** None. Release 0.4.0 never kept the order of connections.
