# K2. A restored store goes undetected after a reboot, or as a longer fork

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** A backup was restored across a reboot, and `on_close` took effect twice.

**Cause and fix within a boot.** See [O2](O2-restore-goes-undetected.md). The place that a new store takes when all are full is now that of the store that was opened longest ago.

**Across a reboot** the marks were lost with the file of version records. The daemon now copies them to its `state_dir` twice a second and when it stops, and begins the next file with them. A mark is set only after its batch is durable,
so a saved one is never ahead of the true store. The copy was at first not synced, so a power failure could leave it half a minute old. It is now synced, on a thread that nothing else needs.

**A restore of the whole host** brings back old marks that fit the old store. The bytes are then those of a host that was only switched off, but the files are not: no copy keeps a file's birth time.
So the saved marks end with their own file's birth time, and the daemon ignores them if it differs. Each protected opening saves its logs' birth times in the store. A store that has other birth
times and no mark is stale. The very files that served last are still current with no mark, and so is a store that was moved while its marks stayed.

**Options that lost.** Taking every store without a mark for stale would cost the closed steps of a host that has only lost its `state_dir`. Change times would also show a copy that is made in
place, but `chown` and a relabelling alter them too.

**What is left, and why no fix can exist.** A rollback of the disks' blocks, as from a snapshot of a volume, leaves every byte and every attribute as they were when the snapshot was taken. The host is then the same
as one that lost power at that moment, whose store must be served. Only a second machine could tell them apart. The same holds if both store and marks are overwritten in place, or on a file system without birth times.
A backup from the last half second before a power failure also passes, unless every batch were to wait for a second sync on another disk.

**Cost.** Up to two synced writes of 4 KB a second for each service. A store that is copied to another host counts as stale there, even if it is the latest, since nothing can show that.

**Since [stores are admitted or refused](../admission.md).** What was counted as stale is refused. After a reboot, any copy of the files is refused even if it reaches
the saved marks, which closes the last half second unless the restore is in place. For a rollback of all disks, a back end can give its high-water mark, and without
one what may be a repeat is marked. The tests are in `tests/server/test_host_restores.py` and `test_high_water.py`.

[No program can cure the rest from this host's disks](../beyond-this-host.md). Three witnesses outside them were considered, and the first is in use:

- A mirror on a volume that is left out of the snapshot is ahead of the rolled-back directory, and is chosen.
- A hypervisor's generation ID changes when memory is restored. It need not when only a volume is rolled back, which is this case.
- A TPM's counter takes milliseconds to move and wears out, so it could count starts and not batches. It would miss a rollback to a moment of the same run, and a virtual TPM goes back with its machine. It was not built.
