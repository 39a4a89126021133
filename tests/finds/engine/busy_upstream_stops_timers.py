"""With no fault at all, an upstream that sends messages of about a segment's size stops every timer and due row for many seconds.

The issuer is 50 ms away, and sends a line of 1,300 bytes every 10 ms. A terminal asks for a timer of 1 s, three times.
With CONTROL=1 the lines have 100 bytes. SIZE, GAP and ROUND_TRIP change the figures.
"""
import os
import socket
import time
import kit
import rig

APP = """
import sys
from holdfast import Framing, Handler, ServerOptions, serve
class Switch(Handler):
    def on_message(self, peer, frame):
        if not peer.outbound:
            peer.set_timer(1)
    def on_timer(self, peer):
        peer.send(b"tick\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]], framing=Framing.delimiter(b"\\n")), Switch()))
"""
SIZE = 100 if kit.CONTROL else int(os.environ.get("SIZE", 1300))
GAP, ROUND_TRIP = float(os.environ.get("GAP", 0.01)), float(os.environ.get("ROUND_TRIP", 0.05))


def case(host):
    if ROUND_TRIP:
        kit.delay_link(ROUND_TRIP)
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    link = issuer.accept()[0]
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, int(not os.environ.get("NAGLE")))
    host.listening()

    def feed():
        while True:
            link.sendall(b"x" * (SIZE - 1) + b"\n")
            time.sleep(GAP)
    kit.spawn(feed)
    time.sleep(1)
    sock, took, end = rig.connect(), [], time.monotonic() + 40
    while len(took) < 3 and (began := time.monotonic()) < end:
        sock.sendall(b"timer\n")
        answer = kit.line_from(sock, end - began)
        took.append(time.monotonic() - began)
    waits = ", ".join(f"{each:.1f}" for each in took) + ("" if answer == "tick" else " and still waiting")
    return max(took) < 4, f"timers of 1 s fired after {waits} s, beside an upstream's {SIZE} bytes every {GAP} s"


kit.run(case)
