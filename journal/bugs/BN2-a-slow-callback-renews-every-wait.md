# BN2. An occasional slow callback lets one terminal stop all time-outs again

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** A wait without end, which the fixes of BK1, BK5 and BK9 were meant to remove. Rule 4 of the server layer. The manual: "A terminal's input holds the others' time-outs back for at most 30 s", and for 5 s behind a reply.

**How it shows.** One terminal's heartbeat waits behind a long reply. Another terminal's callback takes 2.1 s, once in 4 s. A third session's timer of 1 s had not fired after 45 s (3 of 3). If the heartbeat waits behind a pause, one such callback in 20 s is enough (2 of 2). With a callback of 1.2 s in every 3.3 s, the timers did fire, but the second was late by 5 s again, although it should be late only once (one run). The program is a single `Server` in Python, with no watchdog.

**Control.** Without the heartbeat, and with release 0.5.0, the timers take 1.0 to 4.4 s with the same slow callbacks. Without the slow callbacks, the first timer takes 4.7 s or 29.8 s, and the next 1.0 s.

**Cause.** `Slot::review_wait()` sets `reviews_` to zero whenever a review comes over a second late, so the patience needs 5 or 30 reviews in a row with no such gap. It does so even for input whose patience had run out. By reading, a stall of the disk or a restart does the same. Leaving the late review uncounted would be enough to keep a stall from using patience up.

**Script.** `slow_callback_renews_the_wait.py`, and with `HOW=pause EVERY=20`.

**Fix.** A stall counts as one review, and only one of over 30 s starts the patience anew.

**What failed.** Never starting anew broke `Waits.AStallOfTheProcessUsesUpNoPatience`.

**Test.** `Waits.ShortStallsDoNotRenewATerminalsPatience`. The script then held.
