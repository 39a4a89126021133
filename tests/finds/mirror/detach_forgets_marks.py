"""A backup is put back in place, in the same stop of the gateway as `holdfast detach` (the
manual's way to change `mark`).

The start must be refused as an old copy. HOW=rename renames the service by a reload instead.
CONTROL=1 only restarts the daemon.
"""
import os
import time
from kit import CONTROL, Peer, run, sh, soon


def case(host):
    host.boot()
    host.back_end(False)
    store, backup = host.tmp / "store", host.tmp / "backup"
    gateway = host.start()
    peer = Peer(host)
    for _ in range(10):
        peer.pay()
    peer.ask("put voucher 0 unspent")
    host.kill(gateway)
    sh("cp", "-a", store, backup)
    gateway = host.start()
    for _ in range(40):
        peer.pay()
    assert peer.ask("take voucher") == "unspent"
    peer.sock.close()
    time.sleep(1.5)
    gateway.terminate()
    cli = host.rig.cli
    if CONTROL:
        host.daemon.terminate()
        host.daemon = host.rig.start_daemon()
    elif os.environ.get("HOW") == "rename":
        config = next(host.tmp.glob("*.toml"))
        assert 'name = "' in config.read_text()
        config.write_text(config.read_text().replace('name = "', 'name = "new-'))
        cli("reload")
    else:
        cli("detach")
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
