"""A gateway has a standby. The directory's disk dies, the gateway serves on from its mirror, and
is then killed.

The standby must serve the sessions. CONTROL=1 leaves the disk alone. HOW=term stops the gateway
in place of the kill.
"""
import os
import time
from kit import CONTROL, Disk, Peer, run


def case(host):
    host.boot(hold_seconds=20)
    first, second = Disk(host, "a"), Disk(host, "b")
    host.options |= dict(dir=first.path / "store", mirror=second.path / "mirror", workers=2)
    gateway = host.start()
    peers = [Peer(host) for _ in range(6)]
    gateway.wait_for("serving with 2")
    standby = host.start(standby=1)
    standby.wait_for("standing by")
    if not CONTROL:
        first.die()
    for _ in range(3):
        assert all(peer.is_served() for peer in peers), "the gateway did not serve on"
        time.sleep(1)
    stood = standby.running()
    gateway.terminate() if os.environ.get("HOW") == "term" else host.kill(gateway)
    end = time.monotonic() + 25
    served = sum(peer.is_served(max(1, end - time.monotonic())) for peer in peers)
    state = "is running" if standby.running() else f"exited with {standby.status()}"
    return served == 6, (
        f"{served} of 6 sessions were served by the standby, which "
        f"{'stood by until the end' if stood else 'had gone'} and {state}"
    )


run(case)
