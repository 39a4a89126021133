# NT13. One uploading terminal starved the upstream

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** The upstream's step read a kept attribute of a terminal that was uploading. Other terminals waited 15 to 22 s for their answers.

**Cause.** A step cannot wait for a turn in the middle of a call, so it was undone, and found the turn taken again at each attempt.

**Fix.** Its next attempt queues for that turn before it begins.

**Test.** `test_a_step_that_was_refused_a_turn_gets_it_before_that_channels_next_message` in `tests/java/test_netty_attempts.py`, seen to fail without
the fix.

**Cost.** That attempt has the turn for all of its length.
