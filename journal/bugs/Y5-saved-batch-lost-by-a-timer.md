# Y5. A saved batch that a timer ended was lost in a race

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A saving decoder ended its bills on a timer, and ten such steps raced for one row. Nine bills were never charged.

**Cause.** The fix of [U1](U1-saved-batch-lost-in-a-race.md) covered only the steps of messages. The timer was repeated on the emptied fields.

**Fix.** A step in which such a decoder passes something on builds the pipeline again if it is undone, whatever prompted it. The timers of a replaced channel
no longer run, since the new one's `channelActive` sets its own.

Since the fix of [U2](U2-write-lost-in-a-rebuild.md), the decoder alone is set back, and the pipeline stays.

**Tests.** `tests/java/test_netty_races.py`: `test_a_saved_batch_that_a_timer_ends_is_whole_after_a_lost_race`.

**Cost.** More pipelines are built again.
