"""KB35. After a crash, the path loses the first transmission of each of six requests from gVisor.

Each follows a clean exchange, so none may wait over 3 s. With CONTROL=1 the host agrees no timestamps.
"""
import os
import time

from case import CONTROL, run
from harness import PORT, Terminal, wait_until
from harness.link import open_tun, route_peers_to
from harness.rig import program


def case(rig):
    rig.net.host.sysctl("ipv4.tcp_timestamps", int(not CONTROL))
    rig.start_daemon()
    gateway = rig.start_gateway(workers=1)
    tun = open_tun(rig.net.router, "peers")
    route_peers_to(rig.net.router, "peers")
    rig.spawn(program("holdfast-peer-gvisor"), str(tun), namespace=rig.net.terminal, pass_fds=[tun])
    os.close(tun)
    wait_until(lambda: rig.net.terminal.run("ss", "-Hltn"), "the stack's listener")
    terminal, waits = Terminal(rig.connect("127.0.0.1", timeout=120)), []
    terminal.exchange()
    gateway.kill()
    rig.start_gateway(workers=1)
    for _ in range(6):
        terminal.exchange()
        with rig.net.dropping(f"tcp dport {PORT} meta length > 100 numgen inc mod 1000000 0"):
            began = time.monotonic()
            terminal.exchange()
            waits.append(round(time.monotonic() - began, 1))
    return max(waits) < 3, f"the requests took {waits} s"


run(case)
