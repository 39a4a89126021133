# BR6. A mirror that was made on a bare mount point was never erased

Status: partly fixed

**Found by** an independent test of failed disks, by a model that had not written the store.

**How it showed.** The gateway restarted while the mirror's disk was not mounted. It made a new mirror on the mount point, and raised no alert. Once the disk was mounted over that, its payments stayed readable for good.

**Cause.** An empty place passed for a new mirror.

**Fix.** A copy whose twin is on another disk keeps the file `twin-disk`, which says where that path crosses into the other file system. If the place is empty and the path no longer crosses there, the
copy has failed. The alert fires, and [the copy is made again](KB11-no-repair-while-serving.md) once the disk is mounted. The log says how to do without that disk. If it is the directory's disk, the mirror leads, as it does for a dead one.

A store that is first made has no such file, and nor has one from 0.5.0. So an empty place also counts as unmounted if `/etc/fstab` lists a disk above it which is not there, unless the other copy is below that
mount point too. Such a store serves with one copy, and raises the alert. A refusal was rejected, since a new worker's store would then stop a gateway that has sessions.

**What is left.** If nothing in `/etc/fstab` names the disk, as with a mount unit, a bind mount or a container, a first start cannot tell its mount point from any other folder. [CA2](CA2-starts-write-under-a-mount-point.md) has two more cases.

**Tests.** `OnAnotherDisk.AnOpeningDoesNotWriteToABareMountPointEither`, `AFirstOpeningWaitsForTheDiskThatTheHostLists` and `AMirrorWhoseDiskIsMountedLateIsMadeAgain`, and
`test_the_mirror_leads_until_the_directorys_disk_is_mounted_and_then_remakes_it` in `tests/server/test_failed_directory.py`.

**Cost.** One small file in each copy, which is synced when its twin's place changes.
