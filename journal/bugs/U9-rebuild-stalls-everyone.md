# U9. A pipeline that was built again stalled every session

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A closed step lost a race, and its new pipeline's `channelActive` waited 8 s for a thread of the `StepExecutorGroup`. So did the pings of
other terminals. No release had it.

**Cause.** No step is taken while any pipeline is being built, so that no broadcast misses it ([J1](J1-broadcast-after-restart.md)).

**Fix.** Nothing waits for the pipeline of a connection that has ended.

A live connection's pipeline is no longer built again at all ([U2](U2-write-lost-in-a-rebuild.md)).

**Wrong turns.** The first test passed without the fix. It looked for a warning as soon as a reply had come, and the log is written by another thread. It now waits for a later warning first.

**Tests.** `tests/java/test_netty_races.py`: `test_a_closed_step_that_loses_a_race_holds_up_no_other_session` and `test_a_loser_whose_thread_is_blocked_holds_up_nobody_and_misses_no_broadcast`.
Each was seen to fail without its half of the fix.

**Cost.** See U2.
