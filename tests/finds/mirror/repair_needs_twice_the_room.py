"""While the back end is away, the mirror's disk drops out for 10 s. It is mounted again, and the
gateway is restarted.

The restart must make the copies again: the disk is as it was, and the backlog is within its
limit. CONTROL=1 has a small backlog.
"""
import time
from kit import CONTROL, Disk, Peer, run, thread


def case(host):
    host.boot()
    disk, store = Disk(host, "b", 1100), host.tmp / "store"
    host.options |= dict(mirror=disk.path / "mirror", workers=4)
    host.back_end(False)
    gateway = host.start()
    gateway.wait_for("serving with 4")
    peers = {}
    for _ in range(200):  # One for each store, which a row tells apart.
        peer = Peer(host)
        if peer.ask("get mine") == "-":
            peer.ask("put mine 0 yes")
            peers[len(peers)] = peer
        if len(peers) == 4:
            break
    assert len(peers) == 4

    def pay(peer):
        for _ in range(10 if CONTROL else 130):
            peer.pay(1 << 20)

    for each in [thread(pay, peer) for peer in peers.values()]:
        each.join()
    time.sleep(4)
    assert "for the record reader" not in gateway.output(), "the backlog is over its limit"
    free = disk.free_mib()
    disk.die()
    for _ in range(20):
        for peer in peers.values():
            peer.pay()
        time.sleep(0.5)
    host.rig.wait_status(failed_store_copies=4)
    host.kill(gateway)
    disk.unmount()
    disk.mount()

    failed = []
    for _ in range(2):
        gateway = host.start()
        assert all(peer.is_served(60) for peer in peers.values())
        time.sleep(5)
        failed.append(host.rig.status()["failed_store_copies"])
        host.kill(gateway)
    spent = sum(path.stat().st_size for path in disk.path.rglob("spent-*")) >> 20
    backlog = sum(path.stat().st_size for path in store.rglob("records-*")) >> 20
    return failed[0] == 0, (
        f"{failed[0]} of 4 copies have failed after a restart, and {failed[1]} after another. The backlog has {backlog} "
        f"MiB; the mirror's disk had {free} MiB free, and now has {disk.free_mib()}, with {spent} MiB in spent files"
    )


run(case)
