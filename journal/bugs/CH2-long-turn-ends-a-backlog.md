# CH2. A time-out overtakes an upstream's backlog while the server is busy with it

Status: fixed

**Found by** an independent study of why tests fail by chance, by a model that had not written the code.

**How it shows.** After a crash, 2,000 messages took 2 ms each, and a timer fired ahead of the answer that followed them.

**Cause.** A backlog was taken to be over 0.25 s after its last large read, even if the server itself had spent that time.

**Fix.** A further absence prolongs the backlog if input has piled up since the last. That is still an estimate, which a narrow link defeats (EN15).

**Test.** `PeerBacklog.TheServersOwnLongTurnDoesNotEndIt`.

**Cost.** Deadlines wait a second longer after each such absence.
