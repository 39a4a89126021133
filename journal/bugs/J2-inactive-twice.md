# J2. `channelInactive` took effect twice

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A handler closed its channel, and `channelInactive` wrote a refund to the upstream. After a kill the upstream
had 40 refunds for 20 terminals.

**Cause.** Netty's life cycle ran in whichever step was current. `close()` closed the channel at once, so `channelInactive`
committed with the closer's step. Only memory recorded that, and the successor fired it again in the closed step. J4, J5, J11 and
J14 have the same root.

**Fix.** Steps alone drive the life cycle (`Children`). The opened step or a replay makes a channel, and only the closed step
closes it. `close()` asks the current step to close the connection and completes its promise. `AbstractUnsafe.close` is final, so
the channel hands its pipeline another `Unsafe` (`Head`), which passes all else on. `isActive()` is false for the step that asked,
and for all once that has committed. A close that is undone now needs no new pipeline, and the channel's five states are gone.

Every step now commits on the event loop, wherever its last task ran, so this state needs no locks. If `channelInactive` throws,
the closed step is undone, and in the end is given to the server channel's handler alone. Before, it came again for ever.

**Wrong turns.** Completing `closeFuture()` at the close was considered. Programs use its listeners as they use `channelInactive`,
so they too would have run twice. A row that says that the event has fired would have cured this bug and left J4.

**Tests.** `tests/java/test_netty_life.py`: `test_a_close_is_told_once_through_a_crash_and_with_the_state_of_its_session` and
`test_a_channel_inactive_that_throws_does_not_hold_up_the_closed_step`.

**Cost.** `closeFuture()` and `channelInactive` wait for the peer's FIN. A step that ends on another thread costs one more
hand-over to the event loop.
