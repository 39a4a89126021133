"""A plain server has no marks. Its mirror's disk is not mounted, a backup is put back, and it
serves. It is killed, and the disk is mounted again.

The next start must keep what was answered, or refuse. CONTROL=1 leaves the disk away.
"""
from kit import CONTROL, Disk, Peer, run, sh, soon


def case(host):
    host.boot()
    disk, store = Disk(host, "b"), host.tmp / "store"
    host.options |= dict(mirror=disk.path / "mirror", plain=1)
    gateway = host.start()
    Peer(host).pay()
    assert gateway.terminate() == 0
    sh("cp", "-a", store, host.tmp / "backup")
    gateway = host.start()
    peer = Peer(host)
    for _ in range(300):
        peer.pay()
    assert gateway.terminate() == 0
    disk.unmount()
    sh("rm", "-r", store)
    sh("cp", "-a", host.tmp / "backup", store)
    host.back_end(False)
    host.answered.clear()
    gateway = host.start()
    peer = Peer(host)
    for _ in range(20):
        peer.pay()
    host.kill(gateway)
    if not CONTROL:
        disk.mount()
    gateway = host.start()
    soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    if not gateway.running():
        return True, "the start was refused"
    lost, damaged = host.audit(4)
    return (
        lost == 0,
        f"the next start serves; {lost} of 20 answered payments are lost, and {damaged} records came as damaged",
    )


run(case)
