# Y104. A stage that throws after `applyToEither()` has answered resets its terminal

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it shows.** A stand-in's answer wins by `applyToEither()`, and the slow stage then throws, having saved nothing. The step is undone, and four of four terminals were reset. Nothing is half committed.

**Cause.** By reading, the stage that has run is gone from the slow future, which is still pending. So the rule of [Y81](Y81-failure-after-a-time-out.md) finds no trace of the answer.

**Why it is open.** Excusing every stage that has saved nothing would commit a step that has no answer at all. Each earlier change to this rule caused a worse bug than it cured ([Y101](Y101-time-out-hides-half-a-step.md)), and we did not try another.

**Test.** `test_a_stage_that_throws_after_a_stand_in_has_answered_undoes_nothing` in `tests/java/test_netty_known.py` is expected to fail.
