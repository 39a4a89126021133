# J8. A step that threw was committed half done

Status: fixed

**Cured by** [the contract](../netty-contract.md). The channel makes every call and promise itself, so it sees the exception of a listener or of any encoder. Its test is `test_an_exception_that_nobody_takes_undoes_its_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A callback on `CurrentStep.hold()` put a row and threw. All of 10 were booked, with no reply, reset or warning.
So it was with an encoder that threw.

**Cause.** A `CompletableFuture` or a write's promise took the exception, so the task seemed to have returned.

**Fix.** A handler behind each encoder looks at the promise when the write returns (`Probes`). The executor of `hold()` looks at
the future that its task has completed (`Futures`). Either undoes the step, and blames the step's own session, even if the encoder
is an upstream's. A failure that `whenComplete` merely passes on from its source does not count.

The JDK has no public way from a future's task to the future, so JNI reads the task's fields `dep` and `src`. On a JDK without
them each such step fails with an error that says so.

**Wrong turns.** A new `hold` that wraps the callback needs no private field, but would have left every program that follows the
manual wrong, or broken it. Failing the step for any failed task of `submit()` was written and removed, since a listener that handles
such a failure is ordinary Netty.

**`submit()`.** The loop and `StepExecutorGroup` now return a future of their own (`Submitted`), which does see a listener, or a caller that is
given the exception. If there has been neither by the commit, the step is undone.

**What remains.** A step commits although a `ChannelFutureListener` threw. Netty's context makes the promise itself, from a class that the channel
cannot replace, and that promise catches the exception and gives it only to a logger. That logger is a private constant, which is set when the first promise of the process is made.
A handler on `java.util.logging` would work only while Netty finds no other logging library. So the step has the effects that the listener had in plain
Netty, up to the exception, and Netty's warning is in the log.

**Failed attempt.** [A patch](../experiments/java/listener-logger.patch) replaces that constant through JNI, with a logger that undoes the step. Its test passed in a fresh JVM. It failed in one that had completed
200,000 promises before it made the event loop, where the step committed as before. The likely cause is that compiled code keeps the old constant. A guarantee that depends on what the JVM has compiled is none, and the patch changes
Netty for every other user in the process, so it is not applied.

**Tests.** `tests/java/test_netty_bytes.py`: `test_an_exception_that_a_future_or_a_promise_takes_undoes_its_step` and
`test_an_exception_in_a_submitted_task_undoes_its_step_unless_it_is_handled`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** A program that answered an encoder's exception in a listener now has its step undone. For a held callback's
in a later stage, see [L8](L8-handled-failure-resets.md). The binding depends on private fields of the JDK.
