# BR6. A mirror that was made on a bare mount point was never erased

Status: partly fixed

**Found by** an independent test of failed disks, by a model that had not written the store.

**How it showed.** The gateway restarted while the mirror's disk was not mounted. It made a new mirror on the mount point, and raised no alert. Once the disk was mounted over that, its payments stayed readable for good.

**Cause.** An empty place passed for a new mirror.

**Fix.** A directory whose mirror is on another disk keeps the file `mirror-disk`, which says where that path crosses into the other file system. If the place is empty and the path no longer crosses there, the
copy has failed. The alert fires, and [the copy is made again](KB11-no-repair-while-serving.md) once the disk is mounted. The log says how to do without that disk.

**What is left.** If it is the directory's own disk that is not mounted, a start makes the directory on the mount point from the mirror. It has taken the lease there before it can know.

**Tests.** `OnAnotherDisk.AnOpeningDoesNotWriteToABareMountPointEither` and `AMirrorWhoseDiskIsMountedLateIsMadeAgain`.

**Cost.** One small file, which is synced when the mirror's place changes.
