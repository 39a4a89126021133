"""The file `accept-loss` is for one start, which removes it. Here that start is a standby's, and
two more upgrades follow. Then a backup is copied back by mistake. It must be refused.

CONTROL=1 makes the first of those starts an ordinary restart.
"""
from kit import CONTROL, Peer, run, sh, soon


def case(host):
    host.boot()
    host.back_end(False)
    store, backup = host.tmp / "store", host.tmp / "backup"
    gateway, peer, said = host.start(), Peer(host), ""
    peer.ask("put voucher 0 unspent")
    (store / "accept-loss").touch()
    for number in range(3):
        if CONTROL and number == 0:
            gateway.terminate()
        successor = host.start(standby=1)
        assert soon(lambda: "standing by" in successor.output() or "serving" in successor.output(), 20)
        if gateway.running():
            gateway.terminate()
        gateway = successor
        peer.pay()
        said += gateway.output()
    sh("cp", "-a", store, backup)
    for _ in range(40):
        peer.pay()
    assert peer.ask("take voucher") == "unspent"
    gateway.terminate()
    sh("rm", "-r", store)
    sh("cp", "-a", backup, store)
    gateway = host.start(standby=1)
    assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    if not gateway.running():
        assert "old copy" in gateway.output(), gateway.output()
        return True, "the backup was refused"
    return False, (
        f"the fourth start after the touch accepted a backup; {said.count('accept')} earlier warnings; the spent voucher is "
        f"'{Peer(host).ask('take voucher')}'; the open session is {'served' if peer.is_served(3) else 'lost'}"
    )


run(case)
