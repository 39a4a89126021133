# GW2. A moved step that kept ending its process was never given up

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** The worker that had the step's rows crashed at intervals for ever. The terminal and its address's new connections waited for the step to come home.

**Cause.** At its new worker a step is named as a due row is, and a row is never given up.

**Fix.** It has the same 15 minutes for a rollback as a step that has not moved. The engine then does what the step could have done: it keeps the message as an undelivered row, and sends the terminal's worker a letter that resets the connection and brings the step home.
An upstream's answer is kept in the same way, its link goes on, and running deadlines are marked.

**Test.** `test_a_deadly_step_that_has_moved_is_given_up_and_frees_its_address` in `tests/steps/test_set_aside.py`. It has a terminal's message and a link's, and does not check the marks.

**Cost.** The row is in the store to which the step had moved.
