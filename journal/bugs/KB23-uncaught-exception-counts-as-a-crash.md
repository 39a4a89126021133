# KB23. An uncaught exception in C++ steps counts as a crash

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** An uncaught exception in C++ steps counts as a crash, so a database outage delays senders well past its end, and a very long one can reset them.
After an outage of 15 s, all ten terminals waited over 20 s more. A lone sender was reset in an outage of 930 s.

**Cause.** The exception aborts the process, and only orderly exits are spared blame.

**To try.** Treat `std::terminate` as an exception.

**Test.** [`again/uncaught_exception_counts_as_crash.py`](../../tests/finds/again/uncaught_exception_counts_as_crash.py) shows it, and is expected to fail.
