# K2. A restored store goes undetected after a reboot, or as a longer fork

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** A backup was restored across a reboot, and `on_close` took effect twice.

**Cause and fix within a boot.** See [O2](O2-restore-goes-undetected.md). The place that a new store takes when all are full is now that of the store that was opened longest ago.

**Across a reboot** the marks were lost with the file of version records. The daemon now copies them to its `state_dir` twice a second and when it stops, and begins the next file with them. A mark is set only after its batch is durable,
so a saved one is never ahead of the true store. The copy is not synced, since the daemon must not wait for that disk. With no mark the store is served, or every first boot would lose acknowledged messages.

**No full cure exists.** A host whose disks are all restored has exactly the bytes of a host that lost power at that moment. After a real power failure the saved marks may be half a minute old.

**Tests.** `test_a_restore_is_detected_after_a_reboot` and `test_a_fork_with_more_batches_is_still_an_old_copy` in `tests/server/test_lineage.py`.

`test_a_restore_of_the_whole_host_is_detected` in `tests/known/test_stores.py` is expected to fail.

**Cost.** Up to two writes of 4 KB a second for each service.
