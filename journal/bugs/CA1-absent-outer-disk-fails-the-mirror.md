# CA1. An absent disk that /etc/fstab lists above the mirror's own keeps the mirror from being made

Status: fixed

**Found by** an independent test of the last fixes to the store and the order of connections, by a model that had not written them.

**Kind and promise.** Lost data after one disk's death, which a separate mirror is to survive (P-store-3). It is a regression: the fix of BR6 (71efaf52) brought it.

**How it shows.** The mirror's disk is mounted at `mnt/mirror`. `/etc/fstab` also has a `nofail` line for an absent disk at `mnt`, as cloud images often have for a scratch disk.
The first start logs that the mirror's disk "is not mounted", and serves with one copy for as long as it was watched (25 s). When the directory's disk then died, all 101 answered payments were lost (3 of 3 runs, one of them at 1026ea37).
The copy is logged as failed, so an operator is warned, but the cause that the log gives is false. With `REPLACE=1`, a mirror that has served is not made again after its disk is replaced, and the log gives no reason (2 of 2 runs).

**Control.** Both forms hold without that line, and with it at ef6499bb. The first also holds at 0.5.0 (one run each).

**Cause.** `lacks_listed_disk()` is true for any listed and unmounted point above the place, although the place is on a disk that is mounted further down.

**Fix.** A listed point counts only if the place is on no disk that is mounted at or below it.

**Test.** `test_a_mirror_is_made_on_its_own_disk_below_a_listed_one_that_is_absent` in `tests/server/test_doubtful_starts.py`.

**Script.** `absent_outer_disk_fails_the_mirror.py`.
