# BB4. A clean stop of Python's `serve()` drops what its workers have buffered

Status: open

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind.** Lost data.

**Trigger.** `on_records` writes to an ordinary buffered file, which an `atexit` hook would close. The program gets SIGTERM.

**How it showed.** The program exited with 0, and the file had none of 20 approved payments, even after a further start and stop, in 3 of 3 runs. Such a program is itself at fault in a crash, since it releases records that it has not flushed. Here it loses them at every clean stop.

**Control.** The same handler under `Server.run()` books all 20.

**Cause.** By reading: A worker ends with `fflush(nullptr)` and `_exit()` (`Supervisor::start_worker`, `src/server/supervisor.cpp`). That flushes C's streams, but not Python's, and runs no `atexit` hook. A handler has no callback for the stop, and the text of `serve()` does not warn of this.

**Cure to try.** Give a worker a last callback, which the Python package uses to finish, and say that records must be flushed before they are released.

**Test.** [`clients/python_worker_exits_unflushed.py`](../../tests/finds/clients/python_worker_exits_unflushed.py) shows it, and is expected to fail.
