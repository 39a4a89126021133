# U23. An event for a terminal fell off its replaced pipeline

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** An issuer's step found a terminal, which then lost a race. The approval, sent as a user event, reached no handler, and the step committed.

**Cause.** Only writes to a replaced channel were noticed.

**Fix.** No channel is replaced any more. See [U2](U2-write-lost-in-a-rebuild.md).

**Tests.** `tests/java/test_netty_races.py`: the case `by-event` of `test_a_write_reaches_a_terminal_that_lost_a_race_after_it_was_found`, seen to fail without the fix.

**Cost.** See U2.
