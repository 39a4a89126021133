# U33. A future's task that threw on a `StepExecutorGroup` was committed half done

Status: partly fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** The task of `supplyAsync(book, group).thenAccept(reply)` put a debit and threw. The debit committed without its credit.

**Cause.** A `CompletableFuture` keeps the exception of a stage in an object that only the program has, and calls nobody.

**Fix.** Under [the contract](../netty-contract.md), no asynchronous stage runs in a step. A future joins its step through `await()`, and its failure undoes the step.

**What remains.** A stage that is added to a complete future runs inside the handler's own call. If it throws and the program drops the result, the half that was done commits, just as after an empty `catch`.

**Wrong turns.** The first fix wrapped the functions of asynchronous stages through a private field of the JDK, and could not reach this case. [Refusing every stage that uses the step](../experiments/dropped-futures/README.md) does reach it, but resets sound sessions too.

[A hook in the JDK's own futures](../experiments/dropped-futures/README.md#watching-every-stage) was then built. It cures the test, and can tell a dropped future from one whose `exceptionally()` has dealt with the failure.
But it resets a sound program that looks at its future in a later message, and up to the commit that one does just what the faulty one does.

**Test.** `test_an_exception_that_nobody_takes_undoes_its_step` in `tests/java/test_netty_exceptions.py`. What remains is an expected failure in `tests/java/test_netty_known.py`.

**Cost.** None.
