"""An acceptance is final: from then on the other copy is the old one. The store's disk is away, so
the operator accepts an empty directory, and the gateway serves 40 payments from it. Later the old
disk is mounted there again. That start must be refused.

CONTROL=1 accepts a backup in place of the empty directory.
"""
import time
from kit import CONTROL, Peer, run, sh, soon


def case(host):
    host.boot()
    store, disk, backup = (host.tmp / name for name in ("store", "disk", "backup"))

    def start():
        gateway = host.start()
        assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
        return gateway

    gateway, peer = start(), Peer(host)
    peer.ask("put voucher 0 unspent")
    sh("cp", "-a", store, backup)
    peer.pay()
    peer.sock.close()
    time.sleep(1)
    gateway.terminate()
    store.rename(disk)
    backup.rename(store) if CONTROL else store.mkdir()
    assert not start().running()
    (store / "accept-loss").touch()
    host.back_end(False)
    gateway, peer = start(), Peer(host)
    peer.ask("put voucher 0 unspent")  # The operator loads the rows again.
    for _ in range(40):
        peer.pay()
    assert peer.ask("take voucher") == "unspent"
    gateway.terminate()
    sh("mount", "--bind", disk, store)
    host.rig.cleanup.callback(sh, "umount", "-l", store)
    gateway = start()
    if not gateway.running():
        assert "cannot serve" in gateway.output(), gateway.output()
        return True, "the abandoned store was refused"
    voucher = Peer(host).ask("take voucher")
    lost, damaged = host.audit(4)
    return False, (
        f"the abandoned store was admitted; the spent voucher is '{voucher}'; {lost} of 41 answered "
        f"payments did not reach the back end, and {damaged} were reported as damaged; "
        f"the open session is {'served' if peer.is_served(3) else 'not served'}"
    )


run(case)
