"""A gateway is restarted while its directory's disk is dead. The disk is mended, and a standby
with the same options is started.

It must stand by, and take over at the stop. CONTROL=1 has the mirror's disk die and return
instead.
"""
from kit import CONTROL, Disk, Peer, run, soon


def case(host):
    host.boot()
    first, second = Disk(host, "a"), Disk(host, "b")
    host.options |= dict(dir=first.path / "store", mirror=second.path / "mirror")
    gateway = host.start()
    peer = Peer(host)
    peer.pay()
    disk = second if CONTROL else first
    disk.die()
    peer.pay()
    host.kill(gateway)
    gateway = host.start()
    peer.pay()
    disk.unmount()
    disk.mount()
    standby = host.start(standby=1)
    if (
        not soon(lambda: "standing by" in standby.output() or not standby.running(), 20)
        or not standby.running()
    ):
        return False, f"the standby did not stand by, and its exit status is {standby.status()}"
    gateway.terminate()
    return (
        served := peer.is_served()
    ), f"the standby stood by, and resumed {int(served)} of 1 sessions"


run(case)
