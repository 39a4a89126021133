# U20. The loser of a race got past a sign-on handler that had removed itself

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Two terminals signed on with one token. The loser's step was undone, and its sign-on and its payment then went to the business handler.

**Cause.** An undone step did not look whether the pipeline had changed.

**Fix.** `Input` compares the handlers before and after each message's step, and resets the session if the step is undone and they differ. Netty does not let a removed handler be added again.

**Tests.** `tests/java/test_netty_races.py`: `test_a_step_that_removes_a_handler_and_loses_a_race_is_not_read_without_it`, seen to fail without the fix.

**Cost.** Such a session is reset even where the change was harmless.
