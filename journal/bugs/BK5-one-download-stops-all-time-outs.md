# BK5. One terminal's heartbeat during a slow download stops the time-outs of all others

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A long wait in plain use, brought by the fixes of EN1 and EN2. The manual's rule implies it, but names only a step that blocks or fails as what stops the time-outs. Rule 4 of the server layer.

**How it shows.** A terminal reads a reply of 8 MB at 40 kB/s, and sends one heartbeat. Another address's timer of 1 s had not fired after 42 s, and by reading waits for the download's end, 200 s later. A feed that never ends would stop all time-outs for good. With `HOW=redial`, the terminal stops reading and its address dials every 2 s. The first timer then took 30.5 s, and the second was still waiting after 11 s, since each new connection starts its own 30 s.

**Control.** Without the heartbeat, and with release 0.5.0, each timer takes 1.0 s in both forms.

**Cause.** `Slot::review_progress()` counts the peer's taking of output as progress of its input, so that never stands still. A connection that waits for its turn is counted from zero, although the input that it waits for has long stood still.

**Fix.** [A bound on each wait](../waiting-input.md#why-a-deadline-cannot-wait-for-ever) lets other deadlines go ahead, marked, once input has waited 5 s behind a reply or for its turn. Only the session's own timer waits for the download.

**Test.** `Waits.ASlowDownloadHoldsOtherDeadlinesBackOnlyOnce` in `tests/engine/waits_test.cpp`.

**Cost.** An address that is held back and keeps dialling makes its store's deadlines up to 6 s late, as under 0.5.0.
