# BT4. A payment that an absent terminal's timer has passed lacks its mark

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** One side of an overtaking has no mark. It came with the fix of V22 (6214095b), before which the timer waited. The manual says of each wait in its table that the event has `may_overtake()`, and that the input "has `overtaken()`".

**How it shows.** A terminal has a timer of 3 s. The gateway is killed, the link goes down, and the terminal writes a payment at once. The timer runs after 11 s with `may_overtake`. The link and the route return after 20 s, and the payment is handled without `overtaken()` (2 of 2 at c4a47038).
Timers that were set meanwhile ran ahead of it with no mark at all, as they do on any cut link.

**Control.** Without the kill the timer has no mark either, since a running server knows nothing of input that the path has lost.

**Cause.** By reading. `expire_deadlines()` marks the timer for `timer_lacks_socket()`, but nothing notes the overtaking on the line, and `date_late_input()` looks only at what the filter has given up.

**Fix.** After such a timer, the first input of the session has `overtaken()`, and so has all that comes within 5 s of that.

At first that was noted in memory alone, so a second crash lost the mark. A flag is now saved with the timer's effects, and cleared once that input is handled and the 5 s are over.

**Tests.** That of [BT3](BT3-absent-terminals-timer-runs-once.md), and `Waits.InputThatATimerHasPassedKeepsItsMarkThroughCrashes` beside it, which failed before.

**Cost.** Such a session is saved once more. After a crash within those 5 s, its next input is marked even if it is new. Release 0.5.0 ignores the flag.

**Script.** `HOW=mark absent_terminals_timer_stops.py`.
