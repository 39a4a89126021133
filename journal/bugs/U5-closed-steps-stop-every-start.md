# U5. Four closed steps that threw stopped every start

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** `channelInactive` threw for four stored sessions that hung up after a restart. The server gave up as unfit 2 s later, and so did each
later start, although it answered all other terminals. No release had it.

**Cause.** Failed closed steps counted as signs of a bad release, and only failed input was remembered for the next process.

**Fix.** They no longer count. Stopping is meant to save sessions for a rollback, and these have ended. Their steps are still set aside for a time, so
a rollback can run them.

**Tests.** `tests/java/test_netty_races.py`: `test_closed_steps_that_throw_after_a_restart_do_not_stop_the_server`.

**Cost.** A release that fails only in `channelInactive` goes on serving, and its failures show only in the log.
