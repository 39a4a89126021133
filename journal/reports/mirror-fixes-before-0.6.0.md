# An independent test of the mirror's repair

This is an independent test of the changes to the store, its mirror and the operator's tools since 253af765, by a model that had not written them. It ran at 06cf5cbf, and then at 7d42e7f7.

## What was run

`story.py` plays faults against a gateway with two workers, whose directory and mirror are on loop devices of their own, with ext4, XFS or btrfs. Sixteen terminals send all the time and check each reply.
The gateway is the reference one, or a Python program whose confirmed payments must all reach a back end. There were about 30 such stories and about 30 runs of the finds' scripts, five of them in guests. Most confirmed 1,500 to 5,000 requests.
No reply was wrong and no session was reset. No confirmed payment was lost while a current copy survived.

## Finds

| Find | What happens | Runs |
|---|---|---|
| BS1 | After any repair of the directory the loop reads the backlog from the mirror, and hangs with it. | 4 of 4 |
| BS2 | A mirror that has hung is not made again on its replacement disk. | 3 of 3 |
| BS3 | On Linux 6.1 a frozen mirror stops the store again, 10 s after it was given up. | 2 of 2 |
| BS4 | A dead ext4 that has not noticed keeps the lead, so a frozen gateway is not replaced. | 5 of 5 |
| BS5 | No standby or takeover starts while the failed copy's btrfs is read-only and readable. | 3 of 5 |

Each control passed. BS4 also shows at the previous commit, and BS5 at 5c613f5. The other three are gaps in the new code, which has no earlier counterpart.

## What held

- A mirror that was frozen, or whose device hung, was given up within 12 s, made again when it answered, and then outlived the directory.
- Either disk was filled, shut down, broken or replaced, with kills, standbys and takeovers before and after the copy's return, and the other disk then died.
- A mirror that had been given up was refused as an old copy when the directory died just afterwards.
- A start without the mirror's disk raised the alert, and the copy was made again when the disk returned. No payment was left on either disk 12 s after the back end had taken them.
- Reflinked backups on a full XFS, on one disk or both, cost no session.
- Reloads moved the metrics, refused a port that was taken, and refused bad or missing files. `verify` passed a sound release after the daemon had been stopped or killed.

## Smaller things

- On btrfs, one kill while a copy's disk was full led to "only a start can judge" once there was room, in 2 of 2 runs. On ext4 the copy was made again. The manual allows this, but KB11's account names only a copy that was away for more than one opening.
- A hand-made file of saved traffic, with times that go backwards, made `verify` note 18446744073709551611 closed sessions.

## Faults of the harness

- `Disk.break_down()` in `tests/finds/field/disks.py` can leave part of the device alive, since a write between its two steps makes the image grow again. That seems to have happened once. `story.py` now repeats it until the size is zero. One of BS4's five runs came before that.
- One story tried to mount a loop device by its name after it had been released. The mount failed, and the story now mounts its image.
- The first run of BS3 passed because it ended at 21 s, just before the stall. A first attempt at BS5 with ext4 passed in all five runs.

## Leads

- `gateway-switch`, the alert rules and the feeding of systemd were only read. `verify` was not tried against a bad release.
- `room()` and `length()` ask the mirror's file system from the loop, which may hang on NFS or FUSE.
- A handler that forks while the mirror's writer is stuck in its page fault may wait on any kernel.
- A worker that is added while the mirror's disk is not mounted has no `mirror-disk`, and may write to the bare mount point.
- Not tried were a change of key while a copy is away, a power failure just after a copy has joined, and the pause of a join with 60,000 sessions.
