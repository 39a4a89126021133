# A lease that writes to no mapped page on the store's disk

A full btrfs or XFS disk can refuse a mapped page ([P4](../../bugs/P4-full-btrfs-kills-the-worker.md)), and a frozen one blocks on it ([FR9](../../bugs/FR9-frozen-disk-fires-the-watchdog.md)).
`pages-in-memory.patch` moves all that a serving holder writes to files in `/dev/shm`: the pulse, the announcement of each change, the standby's requests and `blame`. The note of the last sync is written with `pwrite`.

The fence's word stays on the disk, because a running 0.5.0 looks nowhere else. It is written once, when the lease is taken. It claims at all times that every file is being changed, so a successor that
cannot see the shared memory copies all three.

`test_pages.py` ran once on each design, on Linux 7.3. Run it with `tests/harness/run`.

| Case | Pages in memory | Pages on the disk, and waiting for room |
|---|---|---|
| A serving worker outlasts a full btrfs disk | Yes | Yes |
| A gateway starts on one | No | No |
| A standby of the same build replaces a frozen gateway | Yes | Yes |
| One with a `/dev/shm` of its own does | No | Yes |
| One of 0.5.0 does | No | Yes |

The last two see no pulse, and so cannot tell a frozen holder from a sound one. Writing the pulse to the disk as well would bring the problem back. So the design gains nothing on a full disk, and gives up a
protection in silence during every rollout. It also leaves files in `/dev/shm` that nobody can know to remove. The second column is what was kept.
