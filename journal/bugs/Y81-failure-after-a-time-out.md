# Y81. A stage that threw after a time-out had answered reset its terminal

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** `orTimeout()` declined a payment after 200 ms, and the stage that was waiting for the database threw after 500 ms. The decline was undone, and four of four terminals were reset. No release had it.

**Cause.** The fix of [U33](U33-future-on-a-group-commits.md) looks for a stage that will be given the exception. The time-out had already run that stage, so none was found.

**Fix.** A chain that something else has completed, at that future or a later one, counts as having taken the exception. At first that also held if the stage had saved something ([Y101](Y101-time-out-hides-half-a-step.md)).

**Test.** `tests/java/test_netty_bytes.py`: `test_a_stage_that_throws_after_a_time_out_has_answered_undoes_nothing`, seen to fail without the fix.

**Left.** An answer by `applyToEither()` is not seen ([Y104](Y104-late-failure-after-a-stand-in.md)).
