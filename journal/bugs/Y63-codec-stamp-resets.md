# Y63. A lost race resets a session whose codec notes its last activity

Status: fixed

**Cured by** [the contract](../netty-contract.md). An undone step sets back the kept fields of every handler. Its test is `test_a_codec_numbers_each_committed_write_once_whatever_channel_active_does` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A codec called `setState()` for each message, and noted the time in one `long` as it decoded and as it encoded. The answer was written from a task of the step.
Both losers of a race were reset in every run, and the log said that the field was "changed by others too". It passed without the race, at commit 6fc8108, and before the fix of [Y41](Y41-codec-number-sent-twice.md). Release 0.3.0 was not tried.

**Cause**, from reading the code. Since that fix, `Undo.setBack()` takes every change after the decoder has returned for another step's. Here it was the undone step's own write. The manual says that numbers are set back.

**Fix.** None yet. This should avoid it, but was not tried: mark that field as `transient`.

**Test.** `test_a_codec_that_notes_its_last_use_outlives_a_lost_race` in `tests/java/test_netty_known.py`, as an expected failure.
