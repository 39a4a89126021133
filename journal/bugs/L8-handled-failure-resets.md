# L8. A failure that a chain of futures handled reset the terminal

Status: fixed

**Cured by** [the contract](../netty-contract.md). `await()` has replaced `hold()`. It has a limit, and no asynchronous stage runs in the step. Its test is `test_a_callback_gets_the_outcome_of_a_future_whose_stages_have_no_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the clients, by a model that had not written them.

**How it showed.** With `thenApplyAsync(check, CurrentStep.hold()).exceptionally(...).thenAccept(reply)`, an exception from `check`
reset 10 of 10 terminals. 0.3.0 answered "declined".

**Cause.** The fix of [J8](J8-exception-commits.md) looked only at the callback's own future.

**Fix.** Before the callback runs, `Futures` lists the futures that wait for its result. If one of them has succeeded when it returns,
the application has recovered, and the step commits.

**Wrong turns.** Excusing any future that has a dependent would commit a half-done step whenever a plain `thenAccept` follows.
`whenComplete` cannot count as recovery either, since `orTimeout` adds one.

**What remains.** The session is still reset if the source was complete already, so that the callback threw before the later stage
was added, and if the recovery is asynchronous or only a `whenComplete`. Nothing of that step is committed.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_failure_resets_no_session_if_a_later_stage_recovers_from_it`.
`tests/java/test_netty_known.py` has the rest, as an expected failure.

**Cost.** The binding reads two more private fields of the JDK. Without them, such a failure resets the session.
