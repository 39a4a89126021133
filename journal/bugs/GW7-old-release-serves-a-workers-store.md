# GW7. Release 0.6.0 served a worker's store as a store by itself

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** After a rollback, 0.6.0 opened a worker's store and served its sessions. It would ignore the letters, and run time-outs without waiting for the answers that other workers had.

**Cause.** Letters and visits are ordinary rows, so nothing in the format had changed.

**Fix.** `identity` gets format 4 ahead of a worker's first batch, and keeps it through repairs and the erasure after a stop. Release 0.6.0 refuses that before it writes anything.
Setting it when the store is opened would have been simpler. But a single store that is refused a place in a gateway could then never have gone back.

**Test.** `test_that_release_refuses_a_workers_store_and_its_sessions_stay_held` in `tests/releases/test_from_0_6_0.py`.
