"""The mirror's own disk is mounted at mnt/mirror, and /etc/fstab also lists an absent disk for mnt.

Cloud images have such a line, with `nofail`, for a scratch disk at /mnt. The mirror must be made,
so that the death of the directory's disk loses nothing. CONTROL=1 leaves that line out.
REPLACE=1 adds the line only after the first start, and then replaces the mirror's disk as the
manual says. The script's /etc/fstab exists only in its own mount namespace.
"""
import os
import time

from kit import CONTROL, Disk, Peer, run, sh, soon

REPLACE = os.environ.get("REPLACE")


def case(host):
    host.boot()
    host.back_end(False)
    (host.tmp / "mnt").mkdir()
    first, second = Disk(host, "data"), Disk(host, "mnt/mirror")
    own = f"{second.image} {second.path} ext4 loop 0 0\n"
    absent = "" if CONTROL else f"/dev/scratch {host.tmp}/mnt auto defaults,nofail 0 2\n"
    (fstab := host.tmp / "fstab").write_text(own if REPLACE else absent + own)
    sh("mount", "--bind", fstab, "/etc/fstab")
    mirror = second.path / "gateway"
    mirror.mkdir()
    host.options |= dict(dir=first.path / "gateway", mirror=mirror)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(100):
        peer.pay()
    if REPLACE:
        fstab.write_text(absent + own)
        second.die()
        peer.pay()
        sh("umount", "-l", second.path)
        second.image.unlink()
        second = Disk(host, "mnt/mirror")
        mirror.mkdir()
    is_made = bool(soon(lambda: list(mirror.glob("store-0/log*")), 25))
    time.sleep(2)
    peer.pay()
    host.kill(gateway)
    first.die()
    host.start()
    is_served = peer.is_served()
    lost, _ = host.audit(5)
    return is_made and is_served and not lost, (
        f"mirror made on its mounted disk: {is_made}; after the directory's disk died, served: "
        f"{is_served}, and {lost} of {len(host.answered)} answered payments were lost"
    )


run(case)
