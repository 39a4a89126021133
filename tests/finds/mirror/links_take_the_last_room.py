"""A store with a backup of hard links is restarted after a crash, with 45 MiB free on its disk. Twelve
terminals then store 6 MB more, which must be answered.

CONTROL=1 makes no links.
"""
import os
from kit import CONTROL, Disk, Peer, run, sh, soon


def case(host):
    host.boot()
    disk = Disk(host, "disk", 500)
    host.options.update(dir=disk.path / "store", workers=4)
    gateway = host.start()
    assert soon(lambda: "serving with" in gateway.output(), 20)
    peers = [Peer(host) for _ in range(12)]
    for number in range(300):
        peers[number % 12].ask(f"put k{number} 0 {'x' * 100000}")
    if not CONTROL:
        sh("cp", "-al", disk.path / "store", disk.path / "backup")
    host.kill(gateway)
    disk.fill()
    os.truncate(disk.path / "filler", (disk.path / "filler").stat().st_size - (45 << 20))
    gateway = host.start()
    assert soon(lambda: "serving with" in gateway.output(), 20)
    free, answered = disk.free_mib(), 0
    try:
        for number in range(60):
            peers[number % 12].ask(f"put n{number} 0 {'x' * 100000}", 15)
            answered += 1
    except TimeoutError:
        pass
    return answered == 60, f"the start left {free} of 45 MiB free; {answered} of 60 requests were answered before a wait of 15 s"


run(case)
