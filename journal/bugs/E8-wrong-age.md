# E8. `age()` was wrong both ways

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** An issuer's first message, 12 s after an outage, was 15 s old. One from a terminal that had connected in the
outage was 0 s old, and the last of 1,000 that were acknowledged at once was 2 s old after 10 s.

**Cause.** The time was guessed when a message was framed. A session's backlog began with its first message, however late, and new
connections had none.

**Fix.** Input is stamped when it is read. `Arrivals` keeps the times of input that waits, and saves the oldest with the session.
A backlog ends 1 s after the session gets its socket, and connections that the daemon offers after an outage have one too.

**Tests.** `tests/steps/test_ages.py`.

**Cost.** A message's row is 32 bytes longer. After a restart, all of a connection's unframed input has the age of its oldest
part. Bytes that a closed window kept at the peer count only from when they are read.
