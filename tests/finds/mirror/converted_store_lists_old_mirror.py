"""A single Server with a separate mirror becomes serve(), and its files are moved into store-0,
as each refusal says.

`holdfast store` must list the present rows, and the cards of booked payments must be erased.
CONTROL=1 moves the mirror's files too.
"""
from kit import CONTROL, Peer, run, wait_until
import json


def move_down(top):
    files = list(top.iterdir())
    (top / "store-0").mkdir()
    for each in files:
        each.rename(top / "store-0" / each.name)


def case(host):
    host.boot()
    store = host.tmp / "store"
    mirror = host.options["mirror"] = host.tmp / "mirror"
    host.back_end(False)
    gateway = host.start(single=1)
    peer = Peer(host)
    for number in range(50):
        peer.ask(f"pay p{number} CARD")
    peer.ask("put spent 0 x")
    gateway.terminate()
    host.start().wait_for(f"move its files into {store}/store-0")
    for top in [store, mirror] if CONTROL else [store]:
        move_down(top)
    host.back_end(True)
    gateway = host.start()
    refusal = f"move its files into {mirror}/store-0"
    wait_until(lambda: refusal in gateway.output() or host.booked(), "a refusal or a start")
    if refusal in gateway.output():
        gateway.wait()
        move_down(mirror)
        gateway = host.start()
    assert peer.ask("take spent") == "x"
    peer.ask("put present 0 x")
    wait_until(lambda: len(host.booked()) == 50, "the records")
    gateway.terminate()
    listing = host.rig.cli("store", "rows", store, "--mirror", mirror, "--json", check=False)
    keys = [each["key"] for each in json.loads(listing.stdout)]
    cards = sum(each.read_bytes().count(b" CARD") for each in mirror.rglob("*") if each.is_file())
    dry = host.start(dry=1).wait()
    return keys == ["present"] and not cards and not dry, (
        f"`store rows` lists {keys} with status {listing.returncode}; {cards} of 50 booked "
        f"cards are readable after a clean stop; dry_run() gives {dry}"
    )


run(case)
