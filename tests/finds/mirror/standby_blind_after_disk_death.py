"""The directory's disk dies, and the gateway serves on from its mirror. A standby is started,
and the gateway is then frozen.

The standby must log `standing by`, and replace the gateway. CONTROL=1 has the mirror's disk die
instead.
"""
import time
from kit import CONTROL, Disk, Peer, run, soon


def case(host):
    host.boot()
    first, second = Disk(host, "a"), Disk(host, "b")
    host.options |= dict(dir=first.path / "store", mirror=second.path / "mirror", workers=2)
    gateway = host.start()
    peers = [Peer(host) for _ in range(6)]
    gateway.wait_for("serving with 2")
    assert all(peer.is_served() for peer in peers)
    (second if CONTROL else first).die()
    assert all(peer.is_served() for peer in peers), "the gateway did not serve on"
    standby = host.start(standby=1)
    said = soon(lambda: "standing by" in standby.output(), 10)
    gateway.freeze()
    time.sleep(0.2)
    end = time.monotonic() + 25
    served = sum(peer.is_served(max(1, end - time.monotonic())) for peer in peers)
    return said and served == 6, (
        f"the standby {'logged' if said else 'never logged'} `standing by`, "
        f"{'is running' if standby.running() else 'has exited'}, and served {served} of 6 sessions within 25 s of the freeze"
    )


run(case)
