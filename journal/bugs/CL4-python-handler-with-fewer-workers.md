# CL4. With fewer workers than stores, a Python handler gave wrong answers

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** `on_start` set the rounding of the `decimal` module, and half of the terminals were then told 10.12 in place of 10.13. A handler
that kept its database in a `threading.local()` reset half of its sessions.

**Cause.** A worker's further stores run on threads that the library starts. Python made and destroyed a thread state for each callback there, so
nothing that belongs to a thread outlived a callback.

**Fix.** The package takes one more hold on that thread state before `on_start`, so it lasts as long as the worker.

**What remains.** The stores still have a thread each. A handler that shares an object which is bound to one thread, such as a single SQLite
connection, gets an exception on the others, which resets that session. The cure is to run all of a worker's callbacks on one thread, and has not been
tried.

**Tests.** `test_what_on_start_sets_for_its_thread_lasts_in_a_worker_with_two_stores` in `tests/python/test_threads.py` was seen to fail without the
fix. That file has what remains as an expected failure.

**Cost.** None.
