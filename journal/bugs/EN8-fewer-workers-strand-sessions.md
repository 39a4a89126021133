# EN8. With fewer workers, sessions that seem to fit are reset

Status: fixed

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** After a restart with fewer workers near the limit on open files, some sessions are never resumed.
With 16 stores in one worker under a limit of 20,000 files, 293 of 19,916 sessions were reset.

**Cause.** The worker keeps 64 files spare in all, but each store takes about 22.

**Fix.** A worker keeps 32 more files spare for each further store, both when it decides whether stores fit together and when it accepts.

**Test.** `test_a_worker_keeps_files_for_each_of_its_stores` in `tests/server/test_shards.py`.

**Cost.** A worker with several stores holds that many fewer sessions.
