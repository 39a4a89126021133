# BH11. A timer that one channel's step set in another's handler was not undone

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** An upstream's step set a deadline in a terminal's handler and lost a race. The first attempt's deadline lived on, and closed a sound terminal.

**Cause.** Only the fields of the step's own channel were watched.

**Fix.** A step notes the timer fields of each handler that it calls or fetches (`TimerFields`). That also covers a handler which clears the field before it cancels the timer.

**Test.** `test_a_timer_that_an_undone_step_has_set_in_another_channel_is_undone` in `tests/java/test_netty_strains.py`.

**Cost.** A small map for each step that calls a handler with such a field.
