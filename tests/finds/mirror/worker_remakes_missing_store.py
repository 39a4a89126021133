"""One store of serve() is moved out of the directory while the gateway runs, with answered
payments that the back end has not taken.

It "has gone from the directory of serve()", so it must be refused, by its worker or at the
latest by the next start, or its records reported. HOW=delete deletes it. CONTROL=1 moves it
while the gateway is stopped. FIRST=1 leaves out the earlier restart.
"""
import os
import time
from kit import CONTROL, Peer, run, sh, soon, wait_until


def case(host):
    host.boot()
    host.options["workers"] = 2
    host.back_end(False)
    gateway = host.start()
    wait_until(lambda: "serving with 2" in gateway.output(), "the start")
    if not os.environ.get("FIRST"):
        host.kill(gateway)
        gateway = host.start()
        wait_until(lambda: "serving with 2" in gateway.output(), "the restart")
    peers = [Peer(host) for _ in range(20)]
    for peer in peers * 5:
        peer.pay()
    if CONTROL:
        host.kill(gateway)
    folder = host.tmp / "store/store-1"
    sh("rm", "-rf", folder) if os.environ.get("HOW") == "delete" else folder.rename(
        host.tmp / "moved"
    )
    for peer in peers:
        peer.is_served(0.1)
    time.sleep(3)
    remade = (folder / "identity").exists()
    if not CONTROL:
        host.kill(gateway)
    gateway = host.start()
    assert soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
    if not gateway.running():
        assert "cannot serve" in gateway.output(), gateway.output()
        return True, "the next start was refused"
    lost, damaged = host.audit(4)
    return lost <= damaged, (
        f"an empty store was made in its place: {remade}; the next start was admitted; {lost} of {len(host.answered)} "
        f"answered payments never reached the back end, and {damaged} were reported as damaged"
    )


run(case)
