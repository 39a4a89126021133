#!/usr/bin/python3
"""The probes that ask for a peer's backlog come with duplicate ACKs, which the peer takes for loss, so it crawls on a clean link.

With no fault, an upstream 200 ms away sends 4 MB while a terminal has a timer of 0.2 s running. CONTROL=1 has no timer.
HOW=dial: a terminal sends them, the process stops for 0.3 s, and a neighbour of its address dials (CONTROL=1: nobody dials).
"""
import os
import signal
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import *
class Switch(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"timer": peer.set_timer(0.2)
        if frame.body == b"end": peer.send(b"done\\n")
    def on_timer(self, peer): peer.set_timer(0.2)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
E = os.environ.get
DIAL = E("HOW") == "dial"


def case(host):
    kit.delay_link(float(E("RTT", 0.2)))
    issuer = socket.create_server(kit.ISSUER)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *["%s:%d" % kit.ISSUER] * (not DIAL))
    host.listening()
    link, terminal = rig.connect() if DIAL else issuer.accept()[0], rig.connect()
    link.setsockopt(6, socket.TCP_CONGESTION, E("CC", "cubic").encode())
    link.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)
    terminal.sendall(b"hello\n" if kit.CONTROL or DIAL else b"timer\n")
    time.sleep(1)
    began = time.monotonic()
    link.sendall((b"x" * 999 + b"\n") * int(E("KB", 4000)) + b"end\n")
    if E("KILL"):
        time.sleep(0.1)
        host.kill("app")
        time.sleep(float(E("KILL")))
        host.start_python(APP, *["%s:%d" % kit.ISSUER] * (not DIAL))
    if DIAL:
        time.sleep(0.1)
        host.signal("app", signal.SIGSTOP)
        time.sleep(0.3)
        host.signal("app", signal.SIGCONT)
        if not kit.CONTROL:
            (other := rig.connect()).sendall(b"hello\n")  # noqa: F841
    fate, took = kit.line_from(link, 30), time.monotonic() - began
    again = sum(int(each.split("/")[1]) for each in rig.sh("ss -Hti").split() if each.startswith("retrans:"))
    return fate == "done" and took < 5, f"{fate} after {took:.1f} s, with {rig.unacknowledged(link)} bytes left and {again} retransmissions"


kit.run(case)
