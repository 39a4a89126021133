# The operator's tools and procedures before 0.6.0

This is an independent test of the operator's tools at 253af765, by a model that had not written them. It found six bugs. None lost confirmed data or gave a terminal a wrong byte.
Guests ran Linux 6.12 with the Debian packages, the shipped units and systemd 252. Everything else ran in namespaces on Linux 7.3.

## Finds

| Name | What happens | Runs | Relation to a fix |
|---|---|---|---|
| BR3 | `gateway-switch` goes back to a sound release and then puts the bad one back, if the bad one has reset its sessions and one terminal is off. | 4 of 4, one under real systemd | OP3's fix brought it, and 0.5.0 holds. |
| BR4 | No alert fires while a firewall rule keeps every resume from succeeding. | 3 of 3 | SR8's fix brought it, and 0.5.0 holds. |
| BR5 | Taking `StateDirectory=` out of the old unit, as the changelog says, makes the store read-only, and the next crash resets every session. | 2 of 2 | FR1's fix brought the step. |
| BR1 | After real I/O errors on the directory's ext4, a standby exits when it is needed, or does not replace a frozen gateway. | 6 of 6 on Linux 7.3, 0 of 1 on 6.12 | MI9 and MI10 remain. |
| BR2 | No standby can start while the directory's XFS fails reads and has not yet shut down. | 2 of 2, and once in a guest | MI9 remains. |
| BR6 | A copy that a start made under a bare mount point keeps its payments for ever, and that start clears the alert. | 2 of 2 | FR1's fix lets the units start so. |

Every control passed. BR1 and BR2 need a device that really fails, here a loop device that is cut to nothing. The shutdown ioctl of the earlier scripts hides both.
Their resets were seen with nothing to restart the standby, which the shipped unit would do. The scripts of BR3 and BR5 take over a minute, and that of BR3 uses the stand-in for systemd.

## What held

- **Power cuts.** Two guests with three lasting disks, one on ext4 and one on XFS, booted 23 times and were cut 19 times. The cuts came under load or just after a kill, a stop, a restart of the daemon or a disk's death. Between boots a copy was restored from a backup, or a disk was left out. All 1,737 payments that had been confirmed before the last boot reached the back end. The four starts that had no current copy were refused, and no other was.
- **The upgrade and the way back.** Five random walks made 434 changes among this release and 0.5.0, for both daemon and gateway. They used stops, kills, standbys, freezes, takeovers, table losses and resizes, and four of them also deleted, restored or moved a copy. All 113,760 replies were exact, and no session was reset. A sixth walk ended early, since a new standby never logged that it stood by. It had probably got the directory's lease first, which was not confirmed.
- **The packages.** One guest went from 0.5.0 to 0.6.0, back and forward again with `dpkg` and `gateway-switch`, and kept its 10 sessions.
- **Lost disks.** A pair went through 29 shutdowns, unmounts and mounts over either copy, mixed with kills, freezes and new disks. It lost no session, and had two copies after each mending.
- **Full disks and SIGBUS.** With either ext4 or XFS disk full, a gateway served on through a worker's death, a hand-over and a restart. So it did with a full reflinked mirror, and with a mirror whose device failed. In two further runs with a standby, 2 of 12 terminals kept waiting, since the script's send had a time-out of only 1 s. With a longer one, four such runs held. A clean stop erased the mirror after real errors on the directory's disk, in 4 runs.
- **The units.** With the directory's device dead, a pair was killed and restarted on ext4 and on XFS, and the daemon restarted too.
- **Drains.** A drain kept refusing dials through a table loss, a resize, a flushed ruleset, a kill of either program and the daemon of 0.5.0. Sessions that began after the cancel were protected.
- **Alerts.** After a daemon's restart, `disconnected_owners` was zero at once for idle gateways of three releases and for steps. One kill of eight workers beside a standby counted as two restarts.
- **The watchdog.** The walks' standbys replaced every frozen gateway, with and without a key, and across the two releases. FR2, FR7, FR10 and SR3 were only read, and MI11 was not staged.

FR12 showed as the README says. With a reflinked directory on a full XFS disk, no start leads from the sound mirror, so the sessions are reset when their hold ends.

## Leads

- A C++ gateway of 0.5.0 cannot start on the new library. One that runs while the package is upgraded should therefore lose its sessions at its next crash, and the packages do not warn of it.
- By reading, `StateDirectory=` changed the owner of a store's files when `User=` changed, and the new `install -d` changes only the top folder.
- One dial waited when the daemon was killed just after `drain --cancel`, probably for want of a marked listener.
- Once, a gateway of 0.5.0 had not exited 8 s after a takeover, although every session was served.
- A start that makes a copy again may acknowledge before the daemon has saved its marks. A power cut just then, and a boot with only the other disk, might admit an old copy.
- One worker's crash beside a standby counts as two restarts, so three in five minutes should raise `HoldfastRestartingOften`.
