"""The directory's disk dies, the gateway serves on from its mirror, and is then stopped cleanly.

Only a failed copy may keep dead data, so the mirror must be erased. CONTROL=1 has the mirror's
disk die instead.
"""
from kit import CONTROL, Disk, Peer, run


def case(host):
    host.boot()
    first, second = Disk(host, "a"), Disk(host, "b")
    gateway = host.start(dir=first.path / "store", mirror=second.path / "mirror")
    peer = Peer(host)
    peer.pay()
    dead, sound = (second, first) if CONTROL else (first, second)
    dead.die()
    for _ in range(3):
        peer.pay()
    cards = [f"card4111{number:012}" for number in range(50)]
    for card in cards:
        peer.ask(f"pay {card} x")
        host.answered.add(card)
    assert host.audit() == (0, 0)
    status = gateway.terminate()
    stored = b"".join(path.read_bytes() for path in sound.path.rglob("*") if path.is_file())
    left = sum(card.encode() in stored for card in cards)
    return (
        left == 0,
        f"{left} of 50 booked card numbers are still in the working copy after a stop with status {status}",
    )


run(case)
