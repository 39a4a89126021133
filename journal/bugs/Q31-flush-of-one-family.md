# Q31. With the daemon down, a flush of the `inet` family silences the filter

Status: fixed

**Found by** an independent test under load, by a model that had not written the code.

**How it showed.** After `nft flush ruleset inet` with no daemon, four of four terminals with keep-alives timed out in an outage of 8 s, and an upload to a
running gateway got no reply. A full flush cost nothing.

**Cause.** The filter's segments need one rule that hands them to the host and another that routes them. Its probe tests only the first, which lies in other
families. It dropped each segment that came back unrouted, as the victim of a passing race.

**Fix.** Such a segment now leaves by the socket's last interface, as after a full flush.

**Test.** `test_a_held_peer_is_answered_after_a_flush_of_one_family_without_the_daemon` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** None.
