"""With the back end away, a gateway without a mirror is killed, and one block of its newest
records file is lost.

That may cost the records in that block, which must come as damaged, and nothing else. Here the
log still has them. CONTROL=1 loses a block of the oldest file instead. BOTH=1 keeps the default
mirror, and loses the block in both copies.
"""
import os
from kit import CONTROL, Peer, run, soon, wait_until


def case(host):
    host.boot(hold_seconds=20)
    host.options["no_mirror"] = None if os.environ.get("BOTH") else 1
    host.back_end(False)
    gateway = host.start()
    store, peer, idle = host.options["dir"] / "store-0", Peer(host), Peer(host)
    idle.pay(5000)

    def files():
        return sorted(path.name for path in store.glob("records-*"))

    wait_until(files, "a records file")
    before = files()
    for size in [20] * 5 + [1_200_000] + [20] * 50:
        peer.pay(size)
        if files() != before:
            break
    host.kill(gateway)
    assert files() != before, "no further file"
    for path in store.rglob(files()[0 if CONTROL else -1]):
        with path.open("r+b") as file:
            file.write(bytes(4096))
    statuses = []
    for accept in (False, True):
        if accept:
            (host.options["dir"] / "accept-loss").touch()
        gateway = host.start()
        soon(lambda: "serving with" in gateway.output() or not gateway.running(), 20)
        if gateway.running():
            break
        statuses.append(gateway.status())
    served = sum(each.is_served(3) for each in (peer, idle))
    lost, damaged = host.audit(3)
    return not statuses and served == 2 and lost <= damaged, (
        f"{len(statuses)} starts failed, {served} of 2 sessions go on, and {lost} of {len(host.answered)} payments "
        f"never reached the back end, with {damaged} damaged records"
    )


run(case)
