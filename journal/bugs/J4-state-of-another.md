# J4. `channelInactive` had another session's state, or none

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A supervisor's message closed a till, and the upstream was told of the supervisor's logoff. After an
`IdleStateHandler` closed it, the name was empty.

**Cause.** The event ran in the closer's step, and a timer's step had no connection.

**Fix.** The event now runs only in the session's own closed step, as [J2](J2-inactive-twice.md) describes. A timer's step is
begun with the connection of the step that set it.

**Tests.** `tests/java/test_netty_life.py`: `test_a_close_is_told_once_through_a_crash_and_with_the_state_of_its_session` and
`test_a_timer_from_channel_active_writes_and_has_its_sessions_state`.

**Cost.** That of J2.
