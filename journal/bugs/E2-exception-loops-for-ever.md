# E2. A message that ended the process by an exception was never given up on

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** The manual's Python server parsed a number, and one terminal sent a word. After 40 restarts none of 20 others
had been answered.

**Cause.** Unwinding rolled the step back, and the orderly stop excused every step, so no death was counted.

**Fix.** An orderly end counts against a step that is out, and against one that its thread has rolled back without asking for
another. That singles out an exception that leaves the loop, and spares the thousands of steps that a program rolls back while its
database is away.
Such deaths stop counting at eleven. The step then waits, and the process lives. When another connection's step of the same kind
is committed, it gets one more delivery, and only a death in that one convicts it. With no such commit it is tried once a minute,
which never counts.

**Wrong turns.** Counting these deaths like any other lets a database outage cost one innocent connection in every twelve starts.
Convicting a waiting step as soon as another succeeds is no better, since that is just what happens when the database returns.

**Tests.** `tests/steps/test_deaths.py`. The second test there has every message throw, and loses no connection. The finder's
script stops restarting the program once it has been quiet for 5 s, so it fails at the twelfth death. It holds if it goes on
restarting.

**Cost.** Such a message costs twelve restarts, as one that crashes does. If every message throws, each connection costs eleven
before the process stays up. A release that throws only for some messages still convicts their connections, whose messages are
kept (K10).
