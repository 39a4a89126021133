# U33. A future's task that threw on a `StepExecutorGroup` was committed half done

Status: fixed

**Cured by** [the contract](../netty-contract.md). A future joins its step through `await()`, and its failure undoes the step. A program that drops a complete future has caught its exception. Its test is `test_an_exception_that_nobody_takes_undoes_its_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** The task of `supplyAsync(book, group).thenAccept(reply)` put a debit and threw. The debit committed without its credit.

**Cause.** The future took the exception, and only the executor of `hold()` looked at that ([J8](J8-exception-commits.md)).

**Fix.** Before an executor runs the task of any asynchronous stage, it wraps that task's function (`Futures`). If the function throws, the wrapper waits up to 200 ms for the step's other tasks to finish the chain, and undoes the step unless
a stage or a caller will be given the exception. A stage that only throws again the failure that it was given undoes nothing.

**Wrong turns.** Using the rule of `hold()` was reasoned through and not built. It would reset every session whose failure is answered in `whenComplete()`, or by a stage that is added a moment after the task has thrown.
The first fix called the function itself and completed the future, which served only `supplyAsync()` and `runAsync()`.

**What remains.** A synchronous stage, as with `thenApply()`, is not watched. On a complete future it runs inside the handler's own call, and passes through no code of the channel's, so no fix is possible there. Nor is a step undone if the task saved nothing and another of its tasks is still at work.

**Tests.** `tests/java/test_netty_bytes.py`: `test_an_exception_of_run_async_on_a_group_undoes_its_step_unless_a_stage_is_given_it` and `test_so_does_that_of_any_later_stage_on_a_group`, both seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** The binding replaces one private field of the JDK, and runs the task as before without it. A task that saves something and throws resets its session if its result is asked for only after 200 ms.
