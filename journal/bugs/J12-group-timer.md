# J12. On a `StepExecutorGroup`, timers from `channelActive` could not write

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** The first heartbeat reset 10 of 10 sessions.

**Cause.** Only the event loop gave its timers steps.

**Fix.** Both executors use `Timers`. A timer whose step loses a race for a row or for the state was dropped in silence, and now
runs again. The timers that the refused run had set are cancelled, so none is doubled. The same holds for `begin()`.

**Tests.** `tests/java/test_netty_life.py`: `test_a_timer_from_channel_active_writes_and_has_its_sessions_state` and
`test_a_timer_that_loses_a_race_runs_again`. `test_a_timer_reaches_those_who_stay_although_a_receiver_hangs_up` is the Netty test
of J6.

**Cost.** None.
