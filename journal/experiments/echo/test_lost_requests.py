"""How long other stacks take to repeat each of eight requests whose first copies are lost.

tests/harness/run journal/experiments/echo/test_lost_requests.py -n 6 -rP | grep ^took
"""
import os
import time

import pytest

from harness import Terminal, wait_until
from harness.link import open_tun, route_peers_to
from harness.rig import program


@pytest.mark.parametrize("sack", [False, True])
@pytest.mark.parametrize("stack", ["lwip", "slirp", "gvisor"])
def test_lost_requests(rig, stack, sack):
    tun = open_tun(rig.net.router, "peers")
    route_peers_to(rig.net.router, "peers")
    rig.spawn(program(f"holdfast-peer-{stack}"), str(tun), namespace=rig.net.terminal,
              pass_fds=[tun])
    os.close(tun)
    wait_until(lambda: rig.net.terminal.run("ss", "-Hltn"), "the stack's listener")
    rig.start_daemon(ask_for_sack=sack)
    rig.start_gateway(workers=1)
    terminal, waits = Terminal(rig.connect("127.0.0.1", timeout=60)), []
    with rig.net.dropping("iifname peers ip length > 500 numgen inc mod 2 0"):
        for _ in range(8):
            terminal.exchange(100)
            started = time.monotonic()
            terminal.exchange(500)
            waits.append(f"{time.monotonic() - started:.1f}")
    print("took", stack, "with SACK offered:" if sack else "without:", *waits)
