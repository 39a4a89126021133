"""The gateway is stopped, and one block of the directory's `lease` becomes unreadable. The
mirror is on another disk, and is whole.

The next start must serve. CONTROL=1 has the same fault in the mirror's lease. FILE=blame takes
that file instead. The file is moved to the end of its disk, and the loop device is then cut
short at its last block.
"""
import os
from kit import CONTROL, Disk, Peer, run, sh, soon
import re


def extents(path):
    lines = re.findall(
        r"\d+: +(\d+)\.\. *(\d+): +\d+\.\. *(\d+):", sh("filefrag", "-sv", path).stdout
    )
    return [tuple(map(int, each)) for each in lines]


def last_block(path):
    return max((end for _, _, end in extents(path)), default=0)


def case(host):
    host.boot()
    disk = Disk(host, "a", 100)
    places = [disk.path / "copy", host.tmp / "copy"][:: -1 if CONTROL else 1]
    host.options |= dict(dir=places[0], mirror=places[1])
    host.back_end(False)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(10):
        peer.pay()
    assert gateway.terminate() == 0

    path = disk.path / "copy/store-0" / ("lease" if CONTROL else os.environ.get("FILE", "lease"))
    others = [each for each in disk.path.rglob("*") if each.is_file() and each != path]
    if path.exists():
        spares = []
        while disk.free_mib() > 2:
            spares.append(disk.path / f"spare-{len(spares)}")
            sh("fallocate", "-l", "1M", spares[-1])
        spares = sorted(
            (each for each in spares if ": 1 extent" in sh("filefrag", each).stdout), key=last_block
        )
        for each, spare in [(path, spares[-1]), *zip(others, spares)]:
            with spare.open("r+b") as file:
                file.write(each.read_bytes())
                file.truncate()
            spare.chmod(0o600)
            spare.replace(each)
        for spare in spares[len(others) : -1]:  # noqa: E203
            spare.unlink()
        bad = last_block(path)
        disk.fill()  # Whatever lies beyond that block stays taken, so that no later write goes there.
        for first, last, end in extents(disk.path / "filler"):
            if end < bad:
                sh(
                    "fallocate",
                    "-p",
                    "-o",
                    first * 4096,
                    "-l",
                    (last - first + 1) * 4096,
                    disk.path / "filler",
                )
        disk.unmount()
        disk.mount()
        device = sh("findmnt", "-no", "SOURCE", disk.path).stdout.strip()
        assert sh("losetup", "-nO", "BACK-FILE", device).stdout.strip() == str(disk.image)
        os.truncate(disk.image, bad * 4096)
        sh("losetup", "-c", device)
        unreadable = [
            each for each in [path, *others] if sh("md5sum", each, check=False).returncode
        ]
        assert unreadable == [path], f"unreadable: {unreadable}"

    for _ in range(3):
        gateway = host.start()
        soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
        if gateway.running():
            break
    served = peer.is_served(5)
    lost, _ = host.audit(3)
    return served and lost == 0, (
        f"{'a start serves' if gateway.running() else '3 of 3 starts failed'}, {int(served)} of 1 sessions "
        f"go on, and {lost} of {len(host.answered)} answered payments stay in the store"
    )


run(case)
