# FR1. systemd stops the gateway when its mirror's disk disappears

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** If the mirror's disk drops off its bus, systemd stops the gateway and its standby, and every session is reset.
The workers left the copy out, and systemd stopped the unit 4 ms later. Nothing restarted it, and all 20 terminals were reset.

**Cause.** `StateDirectory=` implies `RequiresMountsFor=`, and `Restart=always` does not undo a stop. Without that line, all were served.

**Fix.** The units are ordered after both mounts and require neither. A command that may fail prepares the directories, and the Kubernetes init container goes on if one is dead. The manual no longer advises `RequiresMountsFor=`.

**What was tried or rejected.** Making the directories only at installation would break the manual's first start, and a new disk's root would belong to root. `ReadWritePaths=` names `/var/lib`, since systemd would have to examine a dead mount in order to bind it.

**Test.** `test_the_gateway_serves_on_and_restarts_when_a_disk_goes` in `tests/qemu/test_systemd.py`, for each disk.

**Cost.** Each start runs one more command. A start without one disk makes that copy again on the file system beneath its mount point. The Kubernetes change is not tested.
