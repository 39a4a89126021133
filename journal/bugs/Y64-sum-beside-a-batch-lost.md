# Y64. The end of one batch lets a crash lose another batch's sum in silence

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A decoder added up items in an `int`, and joined the continued lines of a note in a `StringBuilder`. After items of 10 and 20, a note of two lines and a kill,
three of three bills were charged 0, in each of two runs. Without the note, the sessions were reset, as the manual says. So they were before the fix of [Y43](Y43-finished-batch-resets.md).
Commit 6fc8108 also charged 0. Release 0.3.0 was not tried.

**Cause**, from reading the code. With that fix, `Decoder.heldAfter()` released every number and string when an output emptied any held field. That traded a reset for a silent loss.

**Fix.** The fix of Y43 is undone. No rule can serve both: in each case one message sets a field, later ones fill a second, and an output empties only the second.
Only the program knows whether the first is a header that it will overwrite or a sum that it still needs. So the channel resets the session, and logs why.

**Test.** `test_a_session_does_not_go_on_without_a_sum_that_was_kept_beside_another_batch` in `tests/java/test_netty_fields.py`, seen to fail without the fix.

**Cost.** Y43 is open again. A decoder that leaves a header in a field after its batch has its session reset by a restart.
