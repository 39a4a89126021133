# S8. The gateway's own disk stall looked like silent terminals

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** A disk that was full for 8 s made an idle timer reset 20 of 20 busy terminals. So did a backlog of records that
kept their requests back.

**Cause.** That of [R3](R3-timers-in-a-disk-stall.md). Also, a timer ran although its own session's input was waiting for the back
end.

**Fix.** That of R3. A session's timer also waits while the backlog keeps its input back, and for a second more.

**Tests.** `tests/server/test_stalls.py`: `test_a_timer_waits_for_input_that_the_backlog_keeps_back`.

**Cost.** Such a session sends no heartbeat meanwhile.
