# The operator's tools and procedures at 8d182c93

This is an independent test of the operator's tools and procedures, by a model that had not written them. It read the changes since 5c613f5, and ran the unchanged programs in namespaces of their own.
The scripts use `rig.py`, `kit.py` and `till.cpp`, which are unchanged copies from `tests/finds`. Run them with `/usr/bin/python3`. Every cause comes from reading, and none was confirmed by a patch.

## Finds

Each has its account, with the trigger, the counts and the control.

| ID | What happens | At 5c613f5 |
|---|---|---|
| BI1 | A drained port is guarded only for its first seconds. | The same |
| BI2 | A drain leaves terminals hanging whose handshakes were under way, and reports success. | Worse |
| BI3 | A store that was given up for an empty directory is admitted again. | Does not apply |
| BI4 | The marks are still lost if a new name comes with a restart, or a detach finds no daemon. | The same |
| BI5 | The file `accept-loss` outlasts starts through a standby, and later accepts a backup. | The same |
| BI6 | After the directory's disk has been replaced, `holdfast store settle` settles nothing. | Holds |
| BI7 | A start spends the disk's last room on parting hard links, and the gateway stalls. | Holds |
| BI8 | After a backup of hard links, a takeover copies the whole store while terminals wait. | Holds |
| BI9 | New tables forget a drain until their first sweep, and accept terminals that nobody serves. | The same for a resize |
| BI10 | `holdfast drain` says that a gateway which has just started cannot be drained. | The same |

BI1 and BI2 show that OP2 and OP5 are only partly fixed. BI6, BI7 and BI8 are regressions.

## What held

- **Procedures under load** (`walk.py`). Fourteen random walks made 775 moves: restarts, standbys, takeovers, restarts of the daemon, resizes, backups by copy and by hard links, restores, deletions and moves of either copy, and changes of workers.
  Eight of them also changed gateway and daemon between this release and 5c613f5. All 162,000 payments reached the back end, all 30,000 due rows came once, and no session was lost. `store verify` and dry runs beside the gateway never failed.
- **Acceptance** (`accepts.py`). In 76 rounds, some with a reboot, a restore in place, hard links or 5c613f5, each backup of both copies was refused. After the acceptance, the copy that was given up was refused, at least as many records were reported as were lost, and no name was used twice.
- **Dying disks** (`disks.py`). One copy's ext4 disk died 36 times and was mended or replaced, with restarts and standbys in between. None of 23,000 payments was lost. Another 12 deaths of the directory's disk with 120 quick restarts of a pair lost none of 75,000, and the longest wait was 0.95 s.
- **`gateway-switch`.** Five switches between the two releases, two of them by `--back`, lost nothing of 42,000 exchanges. They ran on the stand-in for systemd.
- **OP1.** Twenty replies of 4 MB were whole in drains that met kills, resizes, table losses and changes of the daemon. No dial was accepted during the kills or the table losses.
- **MI5.** After a reboot, 6,000 due rows had `may_repeat` although a kill and a stop came first. So had 50 when 5c613f5 made the first start.
- **V8.** A directory from 0.4.0 went through five changes of release and of workers. It was then refused without `store-0`, `store-3` or `store-5`, and served when each was put back.
- **BD1.** A linked store started and resumed all its sessions in 18 starts with 0 to 70 MiB free.

The fixes of CH3 and OP9, and that of MI14 for the option, were only read. BD3 was exercised only by the walks, with no tight disk.

## Runs that went wrong

Ten runs of BI1's script were not staged, because the test had used a Python that `nobody` may not run. The kernel has no netem, so BI2's script delays its frames itself. Early forms of the scripts for BI2 and BI6 had wrong expectations, and are not counted.

## Leads

- A directory from 0.4.0 that had lost both `store-0` and `ids` was admitted without a word, in the one run that was made. The aliases in the marks are keyed by the id of the lowest store that is present.
- Going back to 5c613f5 while the mirror led lost nothing, but one store resumed after 2 s. That was one run.
- After a restart, a drain waited for 30 s before it closed idle sessions whose requests had all been answered. 5c613f5 does the same.
- By reading, `add_marks` skips keys that the heir has, so a service that returns to an earlier name may keep old marks. The aliases of about 80 stores from 0.4.0 could evict the marks that matter.
- By reading, an empty store that a mistaken start of 5c613f5 left under a mount point passes, as in BI3.
- Not tried: the alert rules under Prometheus, the real packages and systemd, XFS, and drains with TLS.
