# Y45. A timer that had waited for the input ran although that input cancelled it

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** After a slow restart, four terminals were answered and then closed by the watchdogs that their messages had cancelled.

**Cause.** Netty's future was complete once the timer was due, so `cancel()` did not reach the postponed run ([U31](U31-own-wait-looks-like-silence.md)).

**Fix.** Timers that have steps return a future whose `cancel()` also drops that run (`Timer`). [U87](U87-postponed-watchdog.md) has two forms that this missed.

**Tests.** `tests/java/test_netty_life.py`: `test_a_timer_that_has_waited_for_the_input_does_not_run_if_that_cancels_it`, seen to fail without the fix.

**Cost.** One more object for each such timer.
