# FR9. On Linux 6.1, a frozen file system fires systemd's watchdog

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** On Linux 6.1, freezing the store's file system for a snapshot gets a program on steps killed by systemd's watchdog.
That happened in 9 of 9 freezes of 5 s, and never on Linux 6.12. The session survived.

**Cause.** The loop waits for the thaw in a page fault on the mapped `lease` or `blame`, and holds the address space's lock. Another thread, apparently the one that feeds systemd, then waits in `mmap`.

**To try.** Keep those pages off the store's disk, as P4 needs too, and feed systemd without allocating.

**Test.** [`field/frozen_disk_fires_the_watchdog.py`](../../tests/finds/field/frozen_disk_fires_the_watchdog.py) shows it, and is expected to fail.
