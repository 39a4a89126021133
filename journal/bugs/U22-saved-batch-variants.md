# U22. A saved batch was lost in a race in three more ways

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Three of four bills were charged 0, or never, if the decoder loaded its sum on a pool or in `handlerAdded`, or if its timer booked the bill itself.

**Cause.** The channel knew a saving decoder only by its `channelActive` or by a message with no output, and followed a timer only if the decoder passed something on.

**Fix.** Any save of the decoder's own now counts, and its fields are compared around each timer of its channel and each user event. [U2](U2-write-lost-in-a-rebuild.md) has how they are set back.

**Tests.** `tests/java/test_netty_races.py`: the cases `loads-when-added` of `test_a_batch_that_was_loaded_and_not_yet_saved_again_is_whole_after_a_lost_race` and `books` of
`test_a_saved_batch_that_a_timer_ends_is_whole_after_a_lost_race`, both seen to fail without the fix.

**Cost.** The fields are copied for each timer too.
