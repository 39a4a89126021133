# U87. A postponed watchdog closed terminals whose messages were about to cancel it

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** After a slow restart, watchdogs from `channelActive` closed four of four terminals whose messages had been waiting. In one form the handler cancelled its watchdog only if that was not done.
In the other, it ran on a `StepExecutorGroup` and took 50 ms.

**Cause.** The future from the fix of [Y45](Y45-cancelled-timer-runs.md) said that it was done while its run was only postponed. And the timers that wait for piled-up input ([U31](U31-own-wait-looks-like-silence.md)) went on once
the last step had been given out, and not once it was over.

**Fix.** The future completes when the postponed run has ended (`Timer`). That run waits while a handler is at work on a message of its own connection (`Replays`).
It waits for at most 8 s, because the handler could be waiting for the timer. See also [Y83](Y83-timer-and-step-wait-for-each-other.md).

**Tests.** `tests/java/test_netty_life.py`: `test_a_timer_that_has_waited_for_the_input_does_not_run_if_that_cancels_it[asks-first]` and `test_such_a_timer_also_waits_for_a_handler_on_another_thread`, both seen to fail without the fix.

**Cost.** A timer that fell due during a restart is later by one step.
