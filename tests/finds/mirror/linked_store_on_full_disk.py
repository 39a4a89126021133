"""A store has a backup of hard links (cp -al), its disk has little room, and the gateway is killed.

The next start must serve the session and deliver the records. CONTROL=1 makes no links. FREE_KIB is the room that is left.
"""
from kit import CONTROL, Disk, Peer, os, run, sh, soon


def case(host):
    host.boot()
    disk = Disk(host, "disk", 300)
    host.options["dir"] = disk.path / "store"
    gateway = host.start()
    peer = Peer(host)
    for number in range(300):
        peer.ask(f"put row-{number} 0 {'v' * 100_000}")
    peer.pay()
    if not CONTROL:
        sh("cp", "-al", disk.path / "store", disk.path / "backup")
    host.kill(gateway)
    disk.fill()
    filler = disk.path / "filler"
    os.truncate(filler, filler.stat().st_size - (int(os.environ.get("FREE_KIB", 20480)) << 10))
    sh("sync", "-f", disk.path)
    before = disk.free_mib()
    for starts in (1, 2, 3):
        gateway = host.start()
        soon(lambda: "serving with" in gateway.output() or not gateway.running(), 4)
        if "serving with" in gateway.output():
            break
        host.kill(gateway)
    served = peer.is_served(5)
    print(sh("ls", "-lR", disk.path / "store/store-0").stdout)
    return served and "has failed" not in gateway.output(), (
        f"after {starts} starts the session is {'' if served else 'not '}served; {before} MiB were free, and {disk.free_mib()} are")


run(case)
