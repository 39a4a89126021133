# KB21. A gateway that read its own lease lost its lock

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it showed.** A gateway copied its own directory as a backup, and its standby displaced it. No reply was wrong, and no session was lost.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it.

**Fix.** The store's writer also holds an open file description lock, which survives that. Such a lock outlives its process in a forked child, and is dropped late
at a death. So it is held only while the robust futex is armed, which overrules it. A successor never takes the holder's futex, whose reservation was dropped too.

**What lost.** The futex alone says "alive" for ever in a copy of the file, or after a power failure. Taking the POSIX lock again now and then would race with a standby.

**Tests.** `Leases.OneStaysHeldAfterItsHolderHasReadItsFile`.

**Cost.** One more lock for each copy. A standby cannot learn such a holder's process id, so it fences one that hangs without killing it.
