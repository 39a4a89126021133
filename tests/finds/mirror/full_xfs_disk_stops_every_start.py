"""Another program fills the directory's XFS disk. The gateway serves on from its mirror, and
then one worker is killed.

Its replacement must resume the sessions. CONTROL=1 does the same on ext4. ONE_DISK=1 has the
default mirror and a backlog of records: the replacement must hand those to the back end, which
frees the room.
"""
import os
import time
from kit import CONTROL, Disk, Peer, run
import signal

ONE_DISK = os.environ.get("ONE_DISK") == "1"


def case(host):
    host.boot(hold_seconds=20)
    disk = Disk(host, "a", 400, "ext4" if CONTROL else "xfs")
    host.back_end(not ONE_DISK)
    gateway = host.start(dir=disk.path / "store", mirror=None if ONE_DISK else host.tmp / "mirror")
    peers = [Peer(host) for _ in range(6)]
    for peer in peers * (10 if ONE_DISK else 1):
        peer.pay(200_000 if ONE_DISK else 20)
    time.sleep(4)
    disk.fill()
    if not ONE_DISK:
        for peer in peers:
            peer.pay(200_000)
        gateway.wait_for("has failed")
        disk.fill()
    os.kill(gateway.children()[0], signal.SIGKILL)
    host.back_end(True)
    end = time.monotonic() + 25
    served = sum(peer.is_served(max(1, end - time.monotonic())) for peer in peers)
    lost, _ = host.audit(2)
    return served == 6 and lost == 0, (
        f"{served} of 6 sessions were served after the worker's crash, and {lost} answered "
        f"payments still wait in the store; resets: {host.rig.status()['resets']}"
    )


run(case)
