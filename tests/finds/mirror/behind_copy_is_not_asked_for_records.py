"""With the back end away, the mirror's disk drops out for 10 s and returns. One block of an
older records file of the directory is lost.

The mirror has those records, so the start must take them from there. CONTROL=1 has the same
damage, and leaves the disk alone.
"""
import time
from kit import CONTROL, Disk, Peer, run


def case(host):
    host.boot()
    disk, store = Disk(host, "b"), host.options["dir"] / "store-0"
    host.options["mirror"] = disk.path / "mirror"
    host.back_end(False)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(200):
        peer.pay(200)
    time.sleep(7)
    path = max(store.glob("records-*"), key=lambda each: each.stat().st_size)
    if not CONTROL:
        disk.die()
    for _ in range(20):
        peer.pay()
        time.sleep(0.5)
    host.kill(gateway)
    disk.unmount()
    disk.mount()
    assert (disk.path / "mirror/store-0" / path.name).read_bytes() == path.read_bytes()
    with path.open("r+b") as file:
        file.write(bytes(4096))
    host.start()
    assert peer.is_served()
    lost, damaged = host.audit(5)
    return (
        lost == 0,
        f"{lost} of {len(host.answered)} answered payments never reached the back end; {damaged} records came as damaged",
    )


run(case)
