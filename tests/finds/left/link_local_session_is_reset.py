"""Q27. In an outage, the host's interface is made again with the same addresses.

A link-local terminal's session must be resumed. With CONTROL=1 the interface stays.
"""
import socket

from case import CONTROL, fate, run
from harness import PORT, Terminal


def case(rig):
    net = rig.net
    net.host.ip("address add fe80::77/64 dev eth0 nodad")
    net.router.ip("link add br0 up address 02:00:00:00:09:09 type bridge",
                  "link set to-host master br0", "address add fe80::9/64 dev br0 nodad")
    rig.start_daemon(hold_seconds=15)
    gateway = rig.start_gateway(workers=1, address="::")
    peer = net.router.open_socket(socket.AF_INET6)
    peer.settimeout(60)
    with net.router.entered():
        peer.connect(("fe80::77", PORT, 0, socket.if_nametoindex("br0")))
    terminal = Terminal(peer)
    terminal.exchange()
    gateway.kill()
    if not CONTROL:
        net.replace_link()
        net.host_up()
        net.host.ip("address add fe80::77/64 dev eth0 nodad")
        net.router.ip("link set to-host master br0")
    rig.start_gateway(workers=1, address="::")
    seen = fate(terminal.exchange)
    return seen == "served", f"the terminal was {seen}"


run(case)
