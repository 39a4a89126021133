# KB6. A drain can end a session that is owed an answer

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A drain can send its FIN before a second pipelined answer, and a request that crosses the FIN is carried out unanswered.

**Cause.** The drain guesses from the last output that a session is between messages.

**Fix.** Nothing that is sent after a drain's FIN is dropped any more. A handler's is shown to `on_close` and kept as rows, and a step's was already listed in its closed step. So the program can reverse what it could not answer.

**What was tried or rejected.** Leaving a request that crosses the FIN unacknowledged would break the promise that it is handled, which [OP4](OP4-cancelled-drain-drops-requests.md) tests.

**What is left.** The drain still guesses that a session is owed nothing, so that terminal gets no answer. Only a call by which the program says that a session is busy could cure that.

**Test.** `Closes.KeepAnAnswerThatFollowedADrainsFin` in `tests/engine/endings_test.cpp`.
