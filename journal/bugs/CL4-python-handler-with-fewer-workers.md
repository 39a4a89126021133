# CL4. With fewer workers than stores, a Python handler gave wrong answers

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** `on_start` set the rounding of the `decimal` module, and half of the terminals were then told 10.12 in place of 10.13. A handler
that kept its database in a `threading.local()` reset half of its sessions.

**Cause.** A worker's further stores ran their callbacks on threads that the library starts. Python knew nothing of those, and an SQLite connection refuses any thread but its own.

**Fix.** For Python, a worker with several stores now runs every callback on its first thread (`CallbackThread`), while each store's loop waits.

**Wrong turns.** The first fix kept each thread's Python state alive, which did nothing for an object that is bound to one thread. A process for each store was not built, since it would split what a single worker has in memory.

**Test.** `test_all_callbacks_of_a_worker_share_one_thread` in `tests/python/test_threads.py`, which was an expected failure.

**Cost.** Two switches of thread for each callback, only in a Python worker that has several stores.
