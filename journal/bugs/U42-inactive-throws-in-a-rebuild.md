# U42. A lost race reset a live session whose `channelInactive` threw

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** `channelInactive` threw for terminals that had not signed on. Four sign-ons raced for a row, and three terminals were reset. 0.3.0 kept them.

**Cause.** A lost race closed the old channel, and the session was blamed for that exception.

**Fix.** No channel is replaced any more. See [U2](U2-write-lost-in-a-rebuild.md).

**Tests.** `tests/java/test_netty_races.py`: `test_a_loser_whose_thread_is_blocked_holds_up_nobody_and_misses_no_broadcast` checks that `channelInactive` does not run. The finder's script now passes.

**Cost.** See U2.
