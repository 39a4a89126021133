# BM5. A Python worker did not flush a file that was open at `gc.freeze()`

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A file that was open at `gc.freeze()` was not flushed as the worker ended.

**Cause.** Python's collector does not list frozen objects.

**Fix.** They are thawed for the listing, and frozen again.

**Test.** `test_a_worker_runs_its_own_exit_hooks_and_flushes_its_files` in `tests/python/test_threads.py`.

**Cost.** None.
