# BN5. A terminal that sends 16 KiB after a handler's `close()` loses the rest of a reply that it is reading

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** Committed output is lost in plain use, brought by the fix of BK10. `close()` promises that "a FIN follows the queued output". Its comment now admits the reset, so this is a harm of the fix more than a broken promise.

**How it shows.** A handler with no `on_close` sends 1 MB and calls `close()`. The terminal, which cannot know of the close yet, sends 20 kB of log lines, and reads steadily at 100 kB/s. It is reset after 5.5 s as `message_too_long`, with about 545 kB of the reply (2 of 2).

**Control.** If it sends 10 kB, it gets the whole reply and a FIN. With 20 kB it does so too under release 0.5.0, and under the build just before that fix.

**Cause.** `Slot::end_if_overrunning()` gives unacknowledged output five reviews, whether or not the peer is taking it. Reading has stopped by then, so waiting for as long as the output moves would cost no memory.

**Script.** `close_cuts_a_long_reply.py`.

**Fix.** The five reviews start anew whenever the peer has taken output.

**Test.** `Waits.AReplyThatIsBeingReadOutlastsTooMuchInputAfterTheClose`. The script then held.
