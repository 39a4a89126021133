# W1. One slow commit just after a restart loses impatient Linux terminals

Status: fixed

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

**How it showed.** Terminals with `tcp_retries2=5` sent three messages in a 15 s outage. The replacement committed two at once, and the third after 1.5 s. All ten timed out.

**Cause and fix.** A partial ACK leaves Linux in the recovery that began in the outage, so its second time-out ends the connection. The second commit restarted the filter's
0.5 s, and the first time-out went unanswered. [R1](R1-stale-retry-clock.md) has the fix. The finder's cure, to count a peer as stalled until its whole flight is committed, needs more state and
would have missed R1.

**Test.** `test_a_peer_that_is_past_its_limit_outlasts_a_slow_commit_after_quick_ones` in `tests/wire/test_last_retry.py`, with a real Linux peer.
