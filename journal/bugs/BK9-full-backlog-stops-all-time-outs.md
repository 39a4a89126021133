# BK9. A full backlog of records stops every time-out until the back end returns

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A long wait after an ordinary fault, brought by the fix of KB5. The manual's "all input" implies it, but neither its list of such input nor its table of unfinished waits names records. The manual's sections on timers and records.

**How it shows.** `on_records` takes nothing, as when the back end is down, and the backlog reaches `max_record_backlog`. One more request waits. Another session's timer of 3 s had not fired after 41 s. Idle timers and an upstream's heartbeats are timers too, and a program that reconnects to its back end from a timer or a due row would wait for itself.

**Control.** With release 0.5.0, the timer fires after 8.0 s. Below the limit, it fires after 3.0 s.

**Cause.** `may_need_deadline()` leaves out `Wait::records`, so such input never stands still.

**Fix.** [A bound on each wait](../waiting-input.md#why-a-deadline-cannot-wait-for-ever) lets other deadlines go ahead, marked, once a terminal's input has waited 5 s for `on_records`. Its own timer still waits, and so does every deadline for an upstream's input, as under 0.5.0.

**Test.** `test_a_timer_waits_for_input_that_the_backlog_keeps_back` in `tests/server/test_stalls.py`.
