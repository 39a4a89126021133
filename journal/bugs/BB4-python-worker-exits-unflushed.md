# BB4. A clean stop of Python's `serve()` dropped what its workers had buffered

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** A handler wrote its records to a buffered file. After a clean stop, the file had none of 20 approved payments.

**Cause.** A worker ends with `_exit()`, after flushing C's streams. Python's own exit never ran.

**Fix.** The library calls the package as each worker starts and ends. The package then runs the `atexit` hooks that this worker has registered, and flushes every open file. It also flushes them before the first fork, or each worker would write the same bytes again.
`on_records` now says that records must be durable before they are released, since a crash still loses a buffer.

**Wrong turn.** Running the inherited hooks too would let one worker remove the supervisor's temporary files.

**Test.** `test_a_worker_runs_its_own_exit_hooks_and_flushes_its_files` in `tests/python/test_threads.py`.

**Cost.** One more function in the C interface, for bindings.
