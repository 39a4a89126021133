# Z81. A late ACK makes a second link the session's own

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** As in [Q80](Q80-output-strays-onto-another-link.md), but the route went in the middle of a download. Five of five terminals were reset when the hold time was over.

**Cause.** The first fix of Q80 credited any new ACK to the interface of the socket's latest segment, even if the output that it covered had left by another.

**Fix.** The entry notes how far its output went when the interface changed, and only an ACK past that point counts.

**Test.** The case `ack-late` of `test_output_that_strays_onto_another_link_does_not_make_that_the_sessions_own` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** It is counted in Q80's.
