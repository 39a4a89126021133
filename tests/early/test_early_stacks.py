"""Early replies to stacks other than Linux's, which the sanitizers' builds do not all have."""
import os

import pytest
from early_bed import EarlyBed, counts
from harness import Terminal, wait_until
from harness.link import open_tun, route_peers_to
from harness.rig import program

# The filter allows a session 5 s without its socket.
pytestmark = pytest.mark.races_a_clock


@pytest.mark.parametrize("stack", ["lwip", "gvisor"])
def test_another_stack_takes_them(rig, stack):
    tun = open_tun(rig.net.router, "peers")
    route_peers_to(rig.net.router, "peers")
    rig.spawn(program(f"holdfast-peer-{stack}"), str(tun), namespace=rig.net.terminal,
              pass_fds=[tun])
    os.close(tun)
    wait_until(lambda: rig.net.terminal.run("ss", "-Hltn"), "the stack's listener")
    rig.start_daemon()
    bed = EarlyBed(rig)
    terminal = bed.meet_outage(Terminal(rig.connect("127.0.0.1")))
    bed.start()
    terminal.receive_all()
    assert counts(rig) == (1, 0)
    terminal.send()
    bed.finish(terminal)
