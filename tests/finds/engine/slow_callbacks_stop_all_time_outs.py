#!/usr/bin/env python3
"""With a busy upstream, one callback of 0.3 s each second stops all time-outs.

There is no fault. A terminal asks once a second for a report that takes 0.3 s, and the issuer sends 200 kB a second, all of which is
handled at once. Another terminal's payment gets no answer, and should time out after 2 s. With CONTROL=1 the report takes 0.1 s.
"""
import os
import socket
import time
import kit
import rig

APP = """
import sys, time
from holdfast import Framing, Handler, ServerOptions, serve
class Switch(Handler):
    def on_message(self, peer, frame):
        if peer.outbound:
            return
        if frame.body == b"pay":
            return peer.set_timer(2)
        time.sleep(float(frame.body))
    def on_timer(self, peer):
        peer.send(b"timed out\\n")
sys.exit(serve(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=[sys.argv[3]],
                             framing=Framing.delimiter(b"\\n")), Switch()))
"""


def case(host):
    def repeat(sock, message, pause):
        while True:
            sock.sendall(message)
            time.sleep(pause)

    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(20)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, "%s:%d" % kit.ISSUER)
    host.listening()
    link, office, terminal = issuer.accept()[0], rig.connect(), rig.connect()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    time.sleep(1.5)
    kit.spawn(repeat, link, (b"a" * 499 + b"\n") * 4, 0.01)
    kit.spawn(repeat, office, b"0.1\n" if kit.CONTROL else b"0.3\n", 1)
    time.sleep(1)
    began = time.monotonic()
    terminal.sendall(b"pay\n")
    answer = kit.line_from(terminal, float(os.environ.get("WAIT", 20)))
    took = time.monotonic() - began
    if answer not in ("timed out", "(waiting)"):
        raise rig.Unstaged(answer + host.log("app"))
    return took < 8, f"a time-out of 2 s: {answer} after {took:.1f} s; the issuer has {rig.unacknowledged(link)} bytes unacknowledged"


kit.run(case)
