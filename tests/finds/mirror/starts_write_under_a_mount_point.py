"""A start that finds a disk unmounted must write no payment under its bare mount point.

HOW=workers (the default) adds a worker to a store that has served, with nothing in /etc/fstab.
The others are first starts with both disks listed: HOW=directory lacks the directory's disk, and
HOW=link the mirror's, whose listed path has a link. HOW=late and HOW=restart lack the mirror's
disk, and hold. CONTROL=1 leaves both disks mounted.
"""
import os
import time

from kit import CONTROL, Disk, Peer, run, sh, soon

HOW = os.environ.get("HOW", "workers")


def case(host):
    host.boot()
    host.back_end(False)
    (host.tmp / "real").mkdir()
    (host.tmp / "mnt").symlink_to("real")
    first = Disk(host, "data")
    second = Disk(host, "mnt/mirror" if HOW == "link" else "mirror")
    listed = [] if HOW == "workers" else [first, second]
    (fstab := host.tmp / "fstab").write_text(
        "".join(f"{each.image} {each.path} ext4 loop,nofail 0 0\n" for each in listed)
    )
    sh("mount", "--bind", fstab, "/etc/fstab")
    host.options |= dict(dir=first.path / "gateway", mirror=second.path / "gateway")
    away, other = (first, second) if HOW == "directory" else (second, first)
    if HOW == "workers":
        gateway = host.start()
        Peer(host).pay()
        assert gateway.terminate() == 0
        host.options["workers"] = 2
    if not CONTROL:
        away.unmount()
    gateway = host.start()
    time.sleep(1)
    peers = [Peer(host) for _ in range(20)]
    for peer in peers:
        peer.pay()
    bare = [] if CONTROL else [each for each in away.path.rglob("*") if each.is_file()]
    readable = sum(b"x" * 20 in each.read_bytes() for each in bare)
    if bare:
        return False, f"{len(bare)} files are under the bare mount point, {readable} with payments"
    if not CONTROL:
        away.mount()
    (away.path / "gateway").mkdir(exist_ok=True)
    if HOW == "restart":
        host.kill(gateway)
        gateway = host.start()
    is_made = bool(soon(lambda: list(away.path.glob("gateway/store-0/log*")), 25))
    time.sleep(2)
    for peer in peers:
        peer.pay()
    host.kill(gateway)
    other.die()
    host.start()
    served = sum(peer.is_served(3) for peer in peers[:3])
    lost, _ = host.audit(5)
    return is_made and served == 3 and not lost, f"made {is_made}, served {served}, lost {lost}"


run(case)
