# U89. During a slow step, a read time-out closed a terminal that was talking

Status: fixed

**Cured by** [the contract](../netty-contract.md). A channel's timers wait for its input, and so does a close outside a step. A watchdog that the slow step itself has set still runs, but drops nothing. Its test is `test_a_peer_is_not_silent_while_its_messages_wait_behind_slow_steps` in `tests/java/test_netty_life.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A handler on a `StepExecutorGroup` waited 5 s for its database, behind `ReadTimeoutHandler(3)`. The terminal sent an advice every half second, and each was acknowledged. The terminal was closed, and the advices were dropped.
The same pipeline on Netty's own channel handled them all.

**Cause.** A connection's messages wait until its earlier step has committed, so the pipeline saw no read. `close()` drops the messages that wait.

**Fix.** `holdfast_steps_uncommitted()` tells the channel whether messages are waiting. While they are, it puts off the two timers of `IdleStateHandler` that a read would have put off, a second at a time (`Timers`).
If none waits, they run on time, also during a step.

**Wrong turns.** These were reasoned through and not built. Putting off every timer while a step is open would stop heartbeats, and would never end a step that waits for a timer.
Firing `channelReadComplete` only at the step's end would keep `IdleStateHandler` quiet, but would stall a handler that starts its work in that event.

**What remains.** The channel cannot tell a program's own watchdog from its other timers. An `IdleStateHandler` on an executor group, or one that a message's step has added, is not covered either.

**Tests.** `tests/java/test_netty_life.py`: `test_a_peer_is_silent_only_if_no_message_waits_behind_its_slow_step` and `test_an_idle_check_that_has_waited_ends_with_its_handler`, both seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** Such a time-out can be a second late, or 30 s behind a step that is stuck ([Y100](Y100-idle-check-waits-for-ever.md)). The channel knows the two timers by the names of Netty's private classes, and treats them as before if those change.
