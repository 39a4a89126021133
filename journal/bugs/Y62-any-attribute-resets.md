# Y62. A lost race resets a session whose decoder loads a new list and uses any attribute

Status: fixed

**Cured by** [the contract](../netty-contract.md). An undone step sets back what is kept, and does not look at what is transient. Its test is `test_a_batch_is_whole_after_its_last_step_loses_a_race` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A saving decoder made a new list in `channelActive`, and put the terminal's name, a string, in an attribute. Both losers of a race were reset, in each of two runs.
So they were when its heartbeat had captured a constant array of bytes instead. Both passed without the race and at commit 6fc8108. The first also passed before the fix of [Y40](Y40-reload-splits-an-object.md). Release 0.3.0 was not tried.

**Cause**, from reading the code. Since that fix, `Reload.load()` fails if a field has a new object and the run has used any attribute, or set a timer that has captured any object.
The manual announces that reset only if the timer or the attribute gets the new object.

**Fix.** None yet. This should avoid it, but was not tried: empty and refill the same list.

**Test.** `test_a_decoder_that_puts_a_name_in_an_attribute_outlives_a_lost_race` in `tests/java/test_netty_known.py`, as an expected failure.
