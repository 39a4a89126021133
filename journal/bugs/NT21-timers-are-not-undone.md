# NT21. Setting or cancelling a timer was not undone

Status: partly fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** The deadline of an attempt that had lost its race lived on, and closed a sound session. A timer that cancelled itself and then lost
a race never made its last run.

**Cause.** Only kept fields, rows and writes belonged to a step. The channel's other calls took effect at once.

**Fix.** A step has a list of actions that undo it (`Scope.whenUndone`). A timer that it set in a handler's field is stopped, and the field is set
back. Cancelling such a timer, or the one that is running, holds it until the step is over, and lasts only if the step does.

**Wrong turns.** Letting both calls take effect with the commit left the undone timer in its transient field. Programs that set a deadline only if
that field is null then lost it.

**What remains.** A timer that is held elsewhere, as in a transient map, is not undone, because the map cannot be. `undone_timer_in_a_map_lives_on.py` is the expected failure.
Two cures were reasoned through and not built. Stopping the old timer when the next attempt sets a like one would leak a permit that each attempt takes and each timer returns. Taking it out of the map would change a map that other threads may be using.

**Test.** The case `set-timer` of `test_an_attempt_that_loses_a_race_leaves_nothing_behind`, with `cancel` and `last-run`, in
`tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** The listeners of such a timer hear of its cancellation after the step, and outside it.
