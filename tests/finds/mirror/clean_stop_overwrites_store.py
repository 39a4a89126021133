"""The mirror's disk is not mounted, an old copy is accepted, and it serves. In a quiet moment
the disk is mounted again, and the gateway is restarted, as the manual says.

The accepted store must go on with all that it answered. CONTROL=1 ends the gateway with SIGKILL
in place of SIGTERM.
"""
import time
from kit import CONTROL, Disk, Peer, run, sh, soon


def case(host):
    host.boot()
    disk, store = Disk(host, "b"), host.tmp / "store"
    host.options["mirror"] = disk.path / "mirror"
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
    (store / "accept-loss").touch()
    host.back_end(False)
    host.answered.clear()
    gateway = host.start()
    peer = Peer(host)
    for number in range(20):
        peer.pay()
        peer.ask(f"put row-{number} 0 value")
    time.sleep(7)

    disk.mount()
    host.kill(gateway) if CONTROL else gateway.terminate()
    gateway = host.start()
    soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    served = peer.is_served(5)
    rows = host.rig.cli(
        "store", "rows", store, "--mirror", disk.path / "mirror", check=False
    ).stdout.count("row-")
    lost, _ = host.audit(3)
    return served and rows == 20 and lost == 0, (
        f"the next start {'serves' if gateway.running() else 'is refused'}; {lost} of 20 answered payments are lost, "
        f"{20 - rows} of 20 rows are in neither copy, and the session {'goes on' if served else 'is lost'}"
    )


run(case)
