# KB23. An uncaught exception in C++ steps counts as a crash

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** An uncaught exception in C++ steps counts as a crash, so a database outage delays senders well past its end, and a very long one can reset them.
After an outage of 15 s, all ten terminals waited over 20 s more. A lone sender was reset in an outage of 930 s.

**Cause.** The exception aborts the process, and only orderly exits are spared blame.

**Fix.** A handler for `std::terminate` notes in the lease that an exception was active, and then calls the program's own. The successor takes that death for an exception's. The account of [EN7](EN7-blame-counts-deaths.md) has a second cause, which kept one terminal waiting.

**Test.** `test_an_exception_that_nobody_catches_is_no_crash` in `tests/steps/test_deaths.py`. The script then held in 3 of 3 runs.

**Cost.** A program that sets its own handler after its server has started, and does not call the earlier one, is judged as before.
