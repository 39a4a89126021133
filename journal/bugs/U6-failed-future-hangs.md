# U6. A future that failed before its held stage kept the step open for ever

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** The source of `thenApplyAsync(check, CurrentStep.hold()).exceptionally(...)` failed. The terminal hung. Its step had written to the
upstream, so the payments of ten other terminals committed and never left.

**Cause.** The JDK passes such a stage by, and never calls its executor. Nothing tells the executor which future it was given to.

**Fix.** Two things now show that the task will not come, and either undoes the step and resets its session. One is a write to that channel outside
any step, which is how such a chain usually ends. The other is that the garbage collector has found the hold unreachable and unused.

**What remains.** A chain that ends with no write waits for a collection, which may be far off on a quiet server. A time limit would reset steps that
are only slow. The manual says to use a stage that runs whatever the result, which also lets the handler answer.

**Tests.** `tests/java/test_netty_races.py`: `test_a_chain_that_passes_its_held_stage_by_does_not_hold_up_the_upstream` and
`test_a_step_whose_task_can_no_longer_come_ends_in_a_reset`. `tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** Each hold is registered with a `Cleaner`. A stray write resets a session whose step is held, even if a handler takes the exception.
