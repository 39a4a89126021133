# FR12. After a reflinked backup, a full XFS disk raised SIGBUS

Status: partly fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it showed.** After `cp -a` of a store within its XFS volume, a full disk killed the gateway with SIGBUS. With `--reflink=never` it served throughout.

**Cause.** The mapped `lease` and `blame` reserve their blocks once, but a block that has become shared needs a new one.

**Fix.** The signal is caught, as for [MI12](MI12-dead-xfs-mirror-raises-sigbus.md), so no request is blamed for it. In the finder's script, all 20 terminals waited and were served once there was room.

The server at first still ended with an error, and relied on being restarted. It now waits for room, by the fix of [P4](P4-full-btrfs-kills-the-worker.md).

**What is left.** As there, no start or takeover succeeds until there is room.

**Tests.** Those of MI12 and P4. The finder's script was run again once after both fixes: there was no SIGBUS, and all 20 terminals were answered, on the full disk too.

**Cost.** That of P4.
