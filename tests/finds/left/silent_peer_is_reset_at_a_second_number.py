"""K19. A stray byte arrives beyond a hole, and then a RST just behind it, while the peer is silent.

RFC 5961 lets only a RST at our last ACK end the session. With CONTROL=1 the peer answers probes.
"""
from case import CONTROL, comes_true, run
from harness import Stage


def case(rig):
    peer, _ = Stage(rig).script(rig.link(rig.net.router))
    rig.wait_status(live=1)
    peer.attentive = CONTROL
    peer.inject(peer.segment(b"x", seq=5000))
    peer.inject(peer.segment(seq=5001, flags="R"))
    ended = comes_true(lambda: not rig.status()["live"], 10)
    return not ended, f"after a RST 5,001 past our last ACK, the session {'ended' if ended else 'lives'}"


run(case)
