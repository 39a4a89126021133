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

**Tests.** `test_a_restore_is_detected_after_a_reboot` and `test_a_fork_with_more_batches_is_still_an_old_copy` in `tests/server/test_lineage.py`, and `tests/server/test_host_restores.py`, whose three stale cases
failed without the birth times. `test_a_restore_is_detected_after_a_power_failure`, in the latter file, keeps only what the daemon had synced, and failed without the sync. `test_a_rollback_of_the_whole_hosts_disks_is_detected` in `tests/known/test_stores.py` is expected to fail.

**Cost.** Up to two synced writes of 4 KB a second for each service. A store that is copied to another host counts as stale there, even if it is the latest, since nothing can show that.
