"""The mirror's XFS disk has died. A start serves from the other copy, so a dry run must get the
same verdict. CONTROL=1 uses ext4.
"""
from kit import CONTROL, Disk, Peer, run


def case(host):
    host.boot()
    disk = Disk(host, "b", 400, "ext4" if CONTROL else "xfs")
    host.options["mirror"] = disk.path / "mirror"
    gateway = host.start()
    peer = Peer(host)
    peer.pay()
    host.kill(gateway)
    disk.die()
    status = host.start(dry=1).wait()
    host.start()
    assert peer.is_served(), "the start failed too"
    return (
        status == 0,
        f"the dry run exited with {status}, and the start then resumed 1 of 1 sessions",
    )


run(case)
