"""An acceptance is final. The store's disk dies, so the operator accepts an empty directory as a
stand-in. Then a backup of the store is restored to a new disk, which is mounted over the stand-in,
and is accepted. At a later start that disk is not mounted. The stand-in must be refused.

CONTROL=1 accepts the store itself in place of its backup.
"""
import time
from kit import CONTROL, Peer, run, sh, soon


def case(host):
    host.boot()
    store, disk, backup = (host.tmp / name for name in ("store", "disk", "backup"))

    def start():
        gateway = host.start()
        assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 30)
        return gateway

    def accept():
        assert not start().running()
        (store / "accept-loss").touch()
        assert (gateway := start()).running()
        return gateway, Peer(host)

    def stop(gateway, peer):
        peer.sock.close()
        time.sleep(1)
        gateway.terminate()

    gateway, peer = start(), Peer(host)
    peer.ask("put voucher 0 unspent")
    sh("cp", "-a", store, backup)
    peer.ask("put other 0 row")
    stop(gateway, peer)
    store.rename(disk)
    store.mkdir()
    gateway, peer = accept()
    peer.ask("put voucher 0 unspent")  # The operator loads the rows again.
    stop(gateway, peer)
    sh("mount", "--bind", disk if CONTROL else backup, store)
    host.rig.cleanup.callback(sh, "umount", "-l", store, check=False)
    host.back_end(False)
    gateway, peer = accept()
    for _ in range(40):
        peer.pay()
    assert peer.ask("take voucher") == "unspent"
    gateway.terminate()
    sh("umount", "-l", store)
    gateway = start()
    if not gateway.running():
        assert "cannot serve" in gateway.output(), gateway.output()
        return True, "the stand-in was refused"
    voucher = Peer(host).ask("take voucher")
    lost, damaged = host.audit(4)
    return False, (
        f"the stand-in was admitted; the spent voucher is '{voucher}'; {lost} of 40 answered "
        f"payments did not reach the back end, and {damaged} were reported as damaged; "
        f"the open session is {'served' if peer.is_served(3) else 'not served'}"
    )


run(case)
