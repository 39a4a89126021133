# Y111. What an earlier stage has saved is committed if a later one throws after a time-out

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it shows.** One stage, or the handler, debits a row. The next throws before its credit, after `orTimeout()` has completed the chain. The debit is committed, and nothing is logged.

**Cause.** The fix of [Y101](Y101-time-out-hides-half-a-step.md) counts only the saves of the function that throws.

**Why it is open.** Counting every save of the step would undo a decline that records itself, and reset its terminal, whenever the slow call fails late. That is [Y81](Y81-failure-after-a-time-out.md) again. Counting the saves made before the time-out might tell the two apart, and was not tried.

**Test.** `test_a_time_out_does_not_commit_what_was_saved_before_a_stage_that_throws` in `tests/java/test_netty_known.py` is expected to fail.
