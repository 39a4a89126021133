# U9. A pipeline that was built again stalled every session

Status: partly fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A closed step lost a race, and its new pipeline's `channelActive` waited 8 s for a thread of the `StepExecutorGroup`. So did the pings of
other terminals. No release had it.

**Cause.** No step is taken while any pipeline is being built, so that no broadcast misses it ([J1](J1-broadcast-after-restart.md)).

**Fix.** Nothing waits for the pipeline of a connection that has ended.

**What remains.** The wait stays for a live connection whose decoder saves its input and whose step has lost a race. It ends after 10 s with no progress.
Without it, every broadcast in that time would miss the terminal, which is worse.

**Tests.** `tests/java/test_netty_races.py`: `test_a_closed_step_that_loses_a_race_holds_up_no_other_session`.
`tests/java/test_netty_known.py` has what remains, as an expected failure.
