#!/usr/bin/python3
"""After one crash, an upstream that sends SIZE bytes every GAP s, and is idle in between, makes every timer 30 s late from then on.

CONTROL=1 has no crash. With GAP=1 it holds too. HOW=freeze stops the process for 0.5 s instead.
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
import sys, time
from holdfast import *
class Switch(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"timer": peer.set_timer(1)
    def on_timer(self, peer): peer.send(b"fired %r\\n" % getattr(peer, "may_overtake", None))
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
SIZE, GAP = int(os.environ.get("SIZE", 50000)), float(os.environ.get("GAP", 0.3))


def case(host):
    if trip := float(os.environ.get("TRIP", 0)):
        kit.delay_link(trip)
    issuer = socket.create_server(kit.ISSUER)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    link, terminal = issuer.accept()[0], rig.connect()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, os.environ.get("CC", "bbr").encode())

    def feed():
        while True:
            link.sendall(b"x" * (SIZE - 1) + b"\n")
            time.sleep(GAP)

    def timer():
        began = time.monotonic()
        terminal.sendall(b"timer\n")
        return kit.line_from(terminal, float(os.environ.get("WAIT", 40))), round(time.monotonic() - began, 1)

    kit.spawn(feed)
    before = timer()
    if os.environ.get("HOW") == "freeze":
        host.signal("app", signal.SIGSTOP)
        time.sleep(0.6)
        host.signal("app", signal.SIGCONT)
    elif not kit.CONTROL:
        host.kill("app")
        time.sleep(0.5)
        host.start_python(APP, "%s:%d" % kit.ISSUER)
        host.listening()
    time.sleep(1)
    after = [timer() for _ in range(int(os.environ.get("TIMERS", 1)))]
    return max(t for _, t in after) < 5, f"timers of 1 s (mark, seconds): before {before}, after {after}"


kit.run(case)
