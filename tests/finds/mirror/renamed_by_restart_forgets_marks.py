"""The stores' marks outlast the renaming of a service, so an old backup is still refused after it.
Here the daemon learns the new name by a restart, and a backup is put back in place.

HOW=detach keeps the name, and runs `holdfast detach` after the daemon was stopped before the backup.
CONTROL=1 gives the new name by a reload.
"""
import os
import time
from kit import CONTROL, Peer, run, sh, soon

DETACH = os.environ.get("HOW") == "detach"


def case(host):
    host.boot()
    host.back_end(False)
    store, backup, config = host.tmp / "store", host.tmp / "backup", host.rig.config_path
    gateway = host.start()
    peer = Peer(host)
    for _ in range(10):
        peer.pay()
    peer.ask("put voucher 0 unspent")
    time.sleep(1)
    if DETACH and not CONTROL:
        host.daemon.terminate()
    sh("cp", "-a", store, backup)
    for _ in range(40):
        peer.pay()
    assert peer.ask("take voucher") == "unspent"
    peer.sock.close()
    time.sleep(1.5)
    gateway.terminate()
    if DETACH:
        host.rig.cli("detach", *([] if CONTROL else ["--config", config]))
        host.daemon = host.rig.start_daemon()
    else:
        config.write_text(config.read_text().replace('name = "', 'name = "new-'))
        if CONTROL:
            host.rig.cli("reload")
        else:
            host.daemon.terminate()
            host.daemon = host.rig.start_daemon()
    sh("cp", "-a", f"{backup}/.", store)  # With the loop, this is `rsync -a --inplace --delete`.
    for path in list(store.rglob("*")):
        if not (backup / path.relative_to(store)).exists():
            path.unlink()
    gateway = host.start()
    assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    if not gateway.running():
        assert "old copy" in gateway.output(), gateway.output()
        return True, "the backup was refused"
    voucher = Peer(host).ask("take voucher")
    lost, damaged = host.audit(4)
    return lost <= damaged and voucher == "-", (
        f"the backup was admitted; the spent voucher is '{voucher}'; {lost} of 50 answered payments "
        f"never reached the back end, and {damaged} were reported as damaged"
    )


run(case)
