# Refusing a future's stage that uses the step

This is a cure for what remains of [U33](../../bugs/U33-future-on-a-group-commits.md), and it lost. Each use of the step looks down the stack for a frame of
`CompletableFuture`. If it finds one, and the step awaits nothing, the step is refused, as it is for an asynchronous stage.

With the patch, `test_a_stage_that_throws_on_a_dropped_future_commits_nothing` passes. But the channel still cannot tell whether the stage threw, so it also
reset a session whose stage was sound. That would end every program that completes a future inside a step and writes from its stage, which works today. One look at the stack
took 4.4 to 5.1 µs on a busy machine, and a message needs several, against about 33 µs for all the rest. A stage that changes only a kept field is not seen at all.
