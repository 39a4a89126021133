# EN6. Half a request spins a worker for good

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A handler called `pause_input(false)` in each `on_input`. When a request came in two segments, that callback ran a million times in 10 s and nobody was answered. The watchdog saw progress in each call.

**Cause.** Unpausing offered the input again although it had not been paused, and the loop ran callbacks until none was left.

**Fix.** Input is offered again only after a real pause, and never because of the callback that has just declined it. Two sessions can still wake each other for ever, so after 64 callbacks that take no input the loop goes on to read and to save.

**What was tried or rejected.** A bound on all of a turn's events would let reading run ahead of a handler that takes many small messages from each read.

**Test.** `Turns.APartOfARequestIsOfferedOnceWhateverItsCallbackUnpauses` in `tests/engine/turns_test.cpp`, and `test_sessions_that_unpause_each_other_for_ever_stop_nobody` in `tests/server/test_turns.py`.

**Cost.** A program whose sessions do wake each other for ever still uses a whole core, and its records and `on_drain` wait, since those come after all other events. So do new connections from those sessions' addresses.
