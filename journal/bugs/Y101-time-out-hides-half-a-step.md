# Y101. A task that threw after a time-out committed half its work

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it showed.** A task on a `StepExecutorGroup` debited one row, and threw before the credit, after `orTimeout()` or `cancel()` had completed its future. The debit was committed, and nothing was logged. No release had it in this form.

**Cause.** The fix of [Y81](Y81-failure-after-a-time-out.md) took any completed chain to have been given the exception.

**Fix.** That now holds only if the task has saved nothing. [Y110](Y110-skipped-stage-takes-the-exception.md) was a gap in this, and [Y111](Y111-earlier-saves-before-a-late-failure.md) is what is left.

**Test.** Two cases of `test_a_time_out_does_not_commit_half_the_work_of_a_stage_that_throws` in `tests/java/test_netty_bytes.py` that end in `saves` failed without the fix.

**Cost.** Such a step is undone with its decline, and its session is reset.
