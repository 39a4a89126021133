# Y65. A restart resets an idle session whose decoder has answered from a task

Status: fixed

**Cured by** [the contract](../netty-contract.md). No decoder is suspected of holding input any more. Its test is `test_a_decoder_goes_on_after_a_crash` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A decoder with no fields answered a sign-on from `CurrentStep.execute()`, and passed other messages on. The terminals had their answers, and a kill then reset three of three, in each of two runs.
It passed without the kill, and before the fix of [Y46](Y46-unseen-batches.md). Commit 6fc8108 also reset them. Release 0.3.0 was not tried.

**Cause**, from reading the code. Since that fix a task counts as a place of input. `Decoder.mayHaveHidden()` excuses a message that was answered, but looks only when `decode()` returns, before the task has written.
The task's answer and its end release nothing, and there is no field to mark as `transient`.

**Fix.** None yet. This should avoid it, but was not tried: pass the sign-on on, and answer it in a later handler.

**Test.** `test_a_sign_on_that_a_decoder_answers_in_a_task_costs_no_session` in `tests/java/test_netty_known.py`, as an expected failure.
