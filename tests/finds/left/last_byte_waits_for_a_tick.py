"""Z3. A peer without timestamps sends half a request in an outage, and keeps the rest back until that
is acknowledged, as under Nagle's rule. The replacement has stored that half.

The full ACK must follow the reopening within 50 ms. With CONTROL=1 the peer has timestamps.
"""
from case import CONTROL, run
from harness import LEGACY, Offer, Stage, pattern


def case(rig):
    stage = Stage(rig)
    peer, session = stage.script(rig.link(rig.net.router), Offer() if CONTROL else LEGACY)
    stage.crash()
    rig.wait_status(held=1)
    peer.send(pattern(0, 100), flags="P.")
    peer.expect(window=0)
    stage.replace(session, input=100)
    reopening = peer.expect(window=bool)
    full = reopening if reopening.ack == 100 else peer.expect(ack=100)
    wait = full.time - reopening.time
    return wait < 0.05, f"the last byte's ACK came {wait:.3f} s after the reopening"


run(case)
