# FR9. On Linux 6.1, a frozen file system fires systemd's watchdog

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** On Linux 6.1, freezing the store's file system for a snapshot gets a program on steps killed by systemd's watchdog.
That happened in 9 of 9 freezes of 5 s, and never on Linux 6.12. The session survived.

**Cause.** The loop waits for the thaw in a page fault on the mapped `lease` or `blame`, and holds the address space's lock. The thread that fed systemd also judged the loop, which reads `/proc` and allocates, and so it waited for that lock too.

**Fix.** Feeding has a thread of its own, which maps no memory. The other thread stops it before it reports a hang. Keeping the pages off the store's disk [was tried too](../experiments/pages-in-memory/README.md).

**Tests.** [`field/frozen_disk_fires_the_watchdog.py`](../../tests/finds/field/frozen_disk_fires_the_watchdog.py) now survives 3 of 3 freezes. `Feeder.GoesOnWhileTheJudgementOfTheLoopIsHeldUp` is in the gate.

**Cost.** One more thread under systemd.
