"""W6. In an outage, a request arrives in two fragments, the last one first. The peer's timer has
backed off, so it does not send the request again.

The replacement must have it within 3 s. With CONTROL=1 they come in order.
"""
import os

from case import CONTROL, comes_true, run
from harness import Stage, packet, pattern


def case(rig):
    stage = Stage(rig)
    peer, session = stage.script(rig.link(rig.net.router))
    stage.crash()
    rig.wait_status(held=1)
    request = peer.segment(pattern(0, 1200))
    first, last = packet.fragments(request, 1000)
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})  # A card gives one CPU both.
    peer.transmit(request, *((first, last) if CONTROL else (last, first)))
    came = comes_true(stage.replace(session).try_read, 3)
    return came, f"3 s after the resume, the request {'has' if came else 'has not'} come"


run(case)
