# BH7. A terminal's read time-out reset the upstream whose step had added it

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** An upstream's step added a `ReadTimeoutHandler` to a terminal. When that fell silent, the upstream was reset in its place. No release had this.

**Cause.** A timer belonged to the connection of the step that set it, which then got the blame for its exception.

**Fix.** It belongs to the channel whose handler sets it. The exception is a timer that a restart would set again by replaying another channel, which stays with that one.

**Test.** `test_a_time_out_that_another_channels_step_adds_costs_only_its_own_session` in `tests/java/test_netty_strains.py`.

**Cost.** None.
