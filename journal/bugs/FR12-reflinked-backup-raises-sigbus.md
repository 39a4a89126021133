# FR12. After a reflinked backup, a full XFS disk raises SIGBUS

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** After `cp -a` of a store within its XFS volume, a full disk kills the gateway with SIGBUS.
MI6 then barred every start, and all 20 terminals waited until there was room. With `--reflink=never` they were served throughout.

**Cause.** By reading, the mapped `lease` and `blame` reserve their blocks once, but a block that has become shared needs a new one.

**To try.** Keep those pages off the store's disk, as for P4.

**Test.** [`field/reflinked_backup_raises_sigbus.py`](../../tests/finds/field/reflinked_backup_raises_sigbus.py) shows it, and is expected to fail.
