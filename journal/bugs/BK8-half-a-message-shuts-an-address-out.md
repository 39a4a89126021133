# BK8. Half a message from a paused terminal shuts its address out, and stops all time-outs for 30 s

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A long wait in plain use, brought by the fix of KB4. The manual says "An incomplete message holds nobody back", and that a timer does not wait for one.

**How it shows.** A handler pauses a terminal, which then sends half a line. Another session's timer of 3 s fires after 30.2 s, marked. A new connection from that address had no answer after 35 s, and by reading waits for as long as the pause lasts.

**Control.** Without the half line, and with release 0.5.0, the timer takes 3.0 s and the new connection is answered.

**Cause.** By reading. Input is not framed while it may not be offered, so `rest_is_new()` stays true, and `Slot::owed_since()` counts it. Input behind a long reply takes the same path.

**Fix.** The framing is asked whether input that may not be offered has a whole message. That changes nothing else, so bad input still ends its session only when its turn comes.

**What is left.** Without a framing the library cannot know, so such input counts as whole.

**Test.** `Waits.HalfAMessageOfAPausedSessionHoldsNothingBack` in `tests/engine/waits_test.cpp`.
