# R3. In a disk stall, timers called a healthy upstream silent

Status: fixed

**Found by** an independent check of recorded traffic against the promises, by a model that had not written the code.

**How it showed.** The disk stalled for 8 s. 126 of 200 terminals were told that there was no answer, at the moment when their
payments left for the upstream, which approved them.

**Cause.** A timer knew of an outage only by its own lateness, and due rows had a second copy of that logic. In a disk stall the
loop is on time, though nothing is acknowledged or sent.

**Fix.**
- `CatchUp` has the server's recent absences, and one function that says how long a deadline waits. Timers, the TLS handshake's
  time-out and due rows all use it. An absence is a turn or a batch that is over 0.25 s late.
- No deadline runs while a batch is overdue. A deadline waits for the absence that it fell in, and for one that interrupts the
  catching up, but for no third.
- A deadline whose own batch was stalled is moved by that long, because the request that it times left only then.
- While any deadline is set, the loop wakes four times a second. Before, it could not tell that it had been frozen until just
  before one.

**Wrong turns.** One time, 'away until', is not enough. With only that, a disk that is always slow stops all timers, and a rule of
one postponement leaves a timer unprotected in a stall that follows a restart. Waiting 1 s after the stall would also have passed
the finder's script, and still have declined any payment whose issuer takes 2 s.

**Tests.** `tests/server/test_stalls.py`. The last test there has every sync stall, and shows that timers still run.

**Cost.** On a disk whose syncs all take over 0.25 s, timers are up to about 2 s late, or 6 s with a busy upstream. The move of a
deadline is not stored, so after a crash just then it gets only the usual second.
