"""The mirror's XFS disk dies under a single Server, just after the kernel has written its dirty
pages back.

The server must serve on with one copy. CONTROL=1 does the same on ext4.
"""
import time
from kit import CONTROL, Disk, Peer, run, sh


def case(host):
    host.boot()
    disk = Disk(host, "b", 400, "ext4" if CONTROL else "xfs")
    gateway = host.start(mirror=disk.path / "mirror", single=1)
    peer = Peer(host)
    peer.pay()
    time.sleep(7)
    sh("sync", "-f", disk.path)
    disk.die()
    served = peer.is_served(10)
    state = "is running" if gateway.running() else f"ended with status {gateway.status()}"
    return (
        served,
        f"{int(served)} of 1 sessions were served after the mirror's disk died, and the server {state}",
    )


run(case)
