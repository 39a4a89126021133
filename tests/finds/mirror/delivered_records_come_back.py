"""The mirror's disk dies with a backlog on it. Most of the backlog is delivered and erased. The disk returns, and the gateway restarts.

Delivered records must not be written to the sound copy again, nor cost it its room. CONTROL=1 lets the disk return empty.
The back end takes nothing from the payment STUCK on.
"""
from kit import CONTROL, Disk, Peer, os, run, sh, time, wait_until


def case(host):
    host.boot()
    a, b = Disk(host, "a", 900), Disk(host, "b", 900)
    host.options |= dict(dir=a.path / "store", mirror=b.path / "store")
    own = a.path / "store/store-0"

    def mib(pattern):
        return int(sh("sh", "-c", f"du -cm {own}/{pattern} | tail -1").stdout.split()[0])
    host.back_end(False)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(1000):
        peer.pay(100_000)
    time.sleep(5)
    peer.ask("pay STUCK x")
    time.sleep(6)
    b.die()
    peer.pay()
    host.back_end(True)
    wait_until(lambda: peer.pay() and len(host.booked()) >= 1000 and mib("[rs][ep]*") < 3, "the erasure", 30)
    for _ in range(20):
        peer.ask("put row 0 value")
        time.sleep(0.5)
    host.kill(gateway)
    b.unmount()
    b.mount()
    if CONTROL:
        sh("rm", "-r", b.path / "store")
    a.fill()
    os.truncate(a.path / "filler", (a.path / "filler").stat().st_size - (int(os.environ.get("FREE_MIB", 60)) << 20))
    sh("sync", "-f", a.path)
    before, began = mib("[rsd][epr]*"), time.monotonic()
    gateway = host.start()
    served = peer.is_served(15)
    took, after = time.monotonic() - began, mib("[rsd][epr]*")
    failed = "has failed" in gateway.output()
    time.sleep(10 * failed)
    return served and not failed and after < before + 5, (
        f"served: {served} after {took:.1f} s; the sound copy {'FAILED' if failed else 'works'}; its files of records had {before} MiB, "
        f"then {after}, and finally {mib('[rsd][epr]*')}; {a.free_mib()} MiB are free")


run(case)
