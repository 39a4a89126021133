# EN8. With fewer workers, sessions that seem to fit are reset

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** After a restart with fewer workers near the limit on open files, some sessions are never resumed.
With 16 stores in one worker under a limit of 20,000 files, 293 of 19,916 sessions were reset.

**Cause.** The worker keeps 64 files spare in all, but each store takes about 22.

**To try.** Keep spare files for each store.

**Test.** [`engine/fewer_workers_strand_sessions.py`](../../tests/finds/engine/fewer_workers_strand_sessions.py) shows it, and is expected to fail.
