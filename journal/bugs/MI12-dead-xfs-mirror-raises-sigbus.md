# MI12. A quiet server dies of SIGBUS when a copy's XFS disk dies

Status: open

**Found by** an independent test of the store and its mirror at 0.5.0, by a model that had not written the product.

**How it shows.** When a copy's XFS disk dies, a quiet server dies of SIGBUS.
On ext4 it served on.

**Cause.** By reading, the server writes to its mapped lease, and a dead XFS refuses the page fault.

**To try.** Guard mapped writes against SIGBUS, or keep the page off the stores' disks, as for P4.

**Test.** [`mirror/dead_xfs_mirror_raises_sigbus.py`](../../tests/finds/mirror/dead_xfs_mirror_raises_sigbus.py) shows it, and is expected to fail.
