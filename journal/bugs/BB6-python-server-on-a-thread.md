# BB6. Python's `Server.run()` failed on a thread once the main thread had finished

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The program never listened, and exited after a `RuntimeError`.

**Cause.** `run()` always handed the loop to a `ThreadPoolExecutor`, which Python refuses once the main thread has ended.

**Fix.** Only the main thread hands the loop over, since only it runs signal handlers.

**Test.** `test_a_server_runs_on_a_thread_that_outlives_the_main_one` in `tests/python/test_threads.py`, seen to fail without the fix.

**Cost.** None.
