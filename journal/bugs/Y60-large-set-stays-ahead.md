# Y60. After a lost race, a decoder with a large set dropped a payment as a repeat

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A saving decoder kept the ids that it had seen in a `HashSet`, and added the saved ones to it in `channelActive`. With 600 ids, two of three terminals lost a race,
were told "already paid", and were never charged. That was so in each of three runs. With 20 ids they were reset, as the manual says. Without the race, all were charged.
Commit 6fc8108 charged all three, and the channel before the fix of [Y44](Y44-parser-cache-resets.md) reset the losers. Release 0.3.0 was not tried.

**Cause**, from reading the code. Since that fix, `Undo.verify()` excuses a field that can be read only in part and has changed only with messages that were passed on. `Fields` copies at most 512 values,
so a larger collection is excused although its size shows that it is still ahead. The manual promises a reset unless the fields are as they were.

**Fix.** The fix of Y44 is undone, so such a session is reset, as the manual says. A reset is better than a payment that is lost in silence.

**Test.** `test_a_message_that_lost_a_race_is_not_taken_for_a_repeat_by_a_large_set` in `tests/java/test_netty_fields.py`, which failed before that.
