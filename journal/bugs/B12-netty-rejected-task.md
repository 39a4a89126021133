# B12. A task that a full pool refused kept its step open for ever

Status: fixed

**Cured by** [the contract](../netty-contract.md). `carry()` is gone, and `execute()` sees the refusal. Its test is `test_a_task_that_a_pool_refuses_does_not_keep_its_step_open` in `tests/java/test_netty_life.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** The manual's `pool.execute(CurrentStep.carry(task))` met a full pool. If the exception reset the session, no
closed step followed. If the handler caught it and wrote "busy", the terminal got nothing.

**Cause.** `carry()` held the step at once, and only running the task let it go.

**Fix.** A step that has failed no longer waits for tasks that have not begun, and does not run them if they come later. The
manual now teaches `CurrentStep.execute(pool, task)`, which sees the refusal and lets the step go on.

**Wrong turns.** Running a late task in a new step would give it another `sequence()`, which programs use as a key in their
database. Committing once the collector has found a dropped task would consume a message that a pool had discarded.

**What remains.** A program that still wraps with `carry()`, catches the refusal and never runs the task gets no answer out. The channel cannot tell that
task from one that waits in a queue, until the garbage collector finds it. The session is then reset ([U6](U6-failed-future-hangs.md)).

**Tests.** `tests/java/test_netty_life.py`: `test_a_task_that_a_pool_refuses_does_not_keep_its_step_open`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** One new call. A callback that would have cleaned up after a step that has failed meanwhile is not run.
