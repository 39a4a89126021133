# KB35. gVisor and BBR uploaders can wait on their own timers

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** After an outage, gVisor peers and BBR uploaders can wait on their own timers for a minute or more.

**Cause.** The wait is the peer's own, and the reopened window does not end it.

**To try.** None is known.

**Test.** There is none.
