# Y113. A terminal that keeps sending behind a very slow step gets a read time-out

Status: fixed

**Cured by** [the contract](../netty-contract.md). A channel's timers wait for its input, and so does a close outside a step. A watchdog that the slow step itself has set still runs, but drops nothing. Its test is `test_a_peer_is_not_silent_while_its_messages_wait_behind_slow_steps` in `tests/java/test_netty_life.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it shows.** One step took 45 s behind `ReadTimeoutHandler(2)`, while its terminal sent 40 lines a second. The time-out came, and the session was reset. At 10 lines a second it was not.

**Cause.** The fix of [Y100](Y100-idle-check-waits-for-ever.md) takes a number of waiting steps that stands still for silence. By reading, it also stands still once so many wait that the input is paused.

**Why it is open.** The channel is not told of that pause. Y100's fix stays, since one repeated request behind a stuck step is likelier than hundreds behind one of over 30 s.

**Test.** `test_a_peer_that_keeps_sending_behind_a_very_slow_step_is_not_silent` in `tests/java/test_netty_known.py` is expected to fail.
