"""The directory's disk dies under a running gateway, whose mirror is on a sound disk. Both are
XFS.

The gateway must serve on with one copy. CONTROL=1 does the same on ext4.
"""
import time
from kit import CONTROL, Disk, Peer, run


def case(host):
    host.boot(hold_seconds=20)
    first, second = (Disk(host, name, 400, "ext4" if CONTROL else "xfs") for name in "ab")
    gateway = host.start(dir=first.path / "store", mirror=second.path / "mirror", workers=2)
    peers = [Peer(host) for _ in range(6)]
    for peer in peers:
        peer.pay()
    first.die()
    time.sleep(2)
    end = time.monotonic() + 25
    served = sum(peer.is_served(max(1, end - time.monotonic())) for peer in peers)
    state = "is running" if gateway.running() else f"exited with {gateway.status()}"
    return (
        served == 6,
        f"{served} of 6 sessions were served after the directory's disk died, and the gateway {state}",
    )


run(case)
