"""The mirror's disk dies a few seconds after a quiet store's last request, so the eraser is the
first to meet the error.

The worker must not spin. CONTROL=1 leaves the disk alone.
"""
import os
import time
from kit import CONTROL, Disk, Path, Peer, run


def case(host):
    host.boot()
    disk = Disk(host, "b")
    gateway = host.start(mirror=disk.path / "mirror")
    peer = Peer(host)
    for _ in range(5):
        peer.pay()
    time.sleep(3.5)
    if not CONTROL:
        disk.die()
    time.sleep(6)

    def seconds():
        fields = Path(f"/proc/{gateway.children()[0]}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    before = seconds()
    time.sleep(10)
    used = seconds() - before
    failed = host.rig.status()["failed_store_copies"]
    return (
        used < 1,
        f"the idle worker used {used:.1f} s of processor time in 10 s, and the status shows {failed} failed copies",
    )


run(case)
