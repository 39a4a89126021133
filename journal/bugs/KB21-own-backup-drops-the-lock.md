# KB21. A gateway that reads its own lease loses its lock

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A gateway that copies its own store's files loses its lock, and a standby displaces it.
The sound gateway exited with 1. No reply was wrong, and no session was lost.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it.

**To try.** Ask the robust futex as well before a takeover.

**What is unsound.** The futex needs the boot's id beside it, since after a power failure it can say "alive" for ever.

**Test.** [`again/own_backup_drops_the_lock.py`](../../tests/finds/again/own_backup_drops_the_lock.py) shows it, and is expected to fail.
