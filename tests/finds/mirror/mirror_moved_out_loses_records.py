"""One block of one copy's records file is damaged, and the gateway is restarted with its mirror
on another path.

The default mirror inside the store has every record, so none may be lost. CONTROL=1 has the same
damage, and leaves the mirror where it is. TO=none restarts with no_mirror instead.
"""
import os
import time
from kit import CONTROL, Peer, run, wait_until


def case(host):
    host.boot()
    host.back_end(False)
    gateway = host.start()
    peer = Peer(host)
    for _ in range(400):
        peer.pay(200)
    store = host.options["dir"] / "store-0"
    wait_until(lambda: list(store.glob("records-*")), "a records file")
    assert gateway.terminate() == 0
    with max(store.glob("records-*"), key=lambda each: each.stat().st_size).open("r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    moved = (
        dict(no_mirror=1) if os.environ.get("TO") == "none" else dict(mirror=host.tmp / "elsewhere")
    )
    host.start(**{} if CONTROL else moved)
    assert peer.is_served()
    time.sleep(2)
    lost, damaged = host.audit(5)
    return (
        lost == 0,
        f"{lost} of {len(host.answered)} answered payments never reached the back end; {damaged} records came as damaged",
    )


run(case)
