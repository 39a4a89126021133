# CA2. Three kinds of start still write payments under a bare mount point

Status: partly fixed

**Found by** an independent test of the last fixes to the store and the order of connections, by a model that had not written them.

**Kind and promise.** Security: what lies under a mount point is not erased once the disk is back (P-sec-6). The manual says of the mirror's disk that its bare mount point "is never written to, not even by a start".
These are remainders of BR6 that its account does not list. None is a regression, since ef6499bb has all three. 0.5.0 was not tried.

**How it shows.** In each case a file with readable payments was under the mount point, and the log said nothing of that copy (at least 2 of 2 runs each). The erasure itself was not watched.

- `HOW=workers`: a store has served with both disks, and `/etc/fstab` names neither. The gateway restarts with one more worker while the mirror's disk is not mounted. `store-0` says that the disk is not mounted, and `store-1` makes its mirror there.
- `HOW=directory`: at a first start, the directory's disk is listed and not mounted. The store is made on the mount point.
- `HOW=link`: at a first start, the mirror's disk is listed by a path with a symbolic link, and is not mounted.

**Control.** Each holds with both disks mounted. A first start whose mirror's disk is listed by its real path also holds (`HOW=late` and `HOW=restart`).

**Cause.** By reading. A new store does not consult the `twin-disk` of its neighbours. `only_mirror_works()` needs a store in the mirror, and nothing else checks the directory. `lacks_listed_disk()` resolves the place but not the listed point.

**Fix.** The mirror's path is compared with the table both with and without its links. `OnAnotherDisk.TheListMayNameTheMountPointThroughALink` tests that.

**What is left.** The first two cases, for which nothing was tried in code. Their script is expected to fail.

**Script.** `starts_write_under_a_mount_point.py`.
