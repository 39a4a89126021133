# Two cures for a stage that throws on a dropped future

## Refusing a stage that uses the step

This is a cure for what remains of [U33](../../bugs/U33-future-on-a-group-commits.md), and it lost. Each use of the step looks down the stack for a frame of
`CompletableFuture`. If it finds one, and the step awaits nothing, the step is refused, as it is for an asynchronous stage.

With the patch, `test_a_stage_that_throws_on_a_dropped_future_commits_nothing` passes. But the channel still cannot tell whether the stage threw, so it also
reset a session whose stage was sound. That would end every program that completes a future inside a step and writes from its stage, which works today. One look at the stack
took 4.4 to 5.1 µs on a busy machine, and a message needs several, against about 33 µs for all the rest. A stage that changes only a kept field is not seen at all.

## Watching every stage

`watch-stages.patch` sees the exception itself. It redefines `CompletableFuture` and its nested classes through JVMTI, so that they call each stage through a class of ours. That needs no agent and no flag.
If a stage has changed its step or a kept field and then thrown, the step is undone, unless by its end the exception has reached another stage, `get()` or `join()`.

The expected failure passes with it, and so do the inline cases of `test_netty_exceptions.py`. `stages.py` runs seven programs whose stage books a debit and throws, and gave this on Java 17 and 25, in one run each:

| What the handler does with the future | Today | With the patch |
|---|---|---|
| Drops it, with the debit in a row or in a kept field | "done" | Reset, and no debit |
| `exceptionally()`, or `join()` in a `try` | "declined" | The same |
| Asks `isCompletedExceptionally()` | "declined" | Reset |
| Looks at it in the next message | "done", then "declined" | Reset |
| Logs in `whenComplete()`, and drops it | "done", and the debit commits | The same |

It was not taken. The third row could be mended, but the fourth cannot, since at the commit nothing says whether the program will still look. The manual of 0.5.0 lets both treat the future as a `catch`. The last row is the bug again.
The patch also changes every future in the process, and depends on how the JDK compiles them. Its cost in time was not measured, nor was it tried beside an agent that rewrites the same classes.
