#!/usr/bin/python3
"""A due row overtakes, with no mark, a timely answer that our closed window keeps in the issuer's buffer.

The program pauses the issuer's link and puts a row that is due in 2 s. The issuer sends BULK kB of advices and the answer at once.
The pause ends after 4 s. The issuer dials in, unless ROLE=upstream. CONTROL=1 sends 30 kB.
"""
import os
import socket
import time
import kit
import rig
APP = """
import sys
from holdfast import *
class Switch(Handler):
    def on_message(self, peer, frame):
        word = frame.body.decode().split()[0]
        if word == "pause":
            self.held = peer.id
            peer.pause_input(True)
            peer.server.put(b"row", b"", due=2)
            peer.send(b"ok\\n")
        if word == "release": peer.server.find(self.held).pause_input(False)
        if word == "answer": print("got answer", getattr(peer, "overtaken", None), flush=True)
    def on_due(self, server, row): print("got time-out", getattr(row, "may_overtake", None), flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
DIALS, BULK = os.environ.get("ROLE", "dials") == "dials", 30 if kit.CONTROL else int(os.environ.get("BULK", 900))


def case(host):
    kit.delay_link(0.05)
    issuer = socket.create_server(kit.ISSUER)
    issuer.settimeout(30)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *([] if DIALS else ["%s:%d" % kit.ISSUER]))
    host.listening()
    operator = rig.connect()
    operator.sendall(b"hello\n")
    link = rig.connect() if DIALS else issuer.accept()[0]
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    link.sendall(b"pause\n")
    assert kit.line_from(link, 10) == "ok"
    link.sendall((b"advice " + b"x" * 992 + b"\n") * BULK + b"answer\n")
    time.sleep(4)
    kept = rig.unacknowledged(link)
    operator.sendall(b"release\n")
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both", 40)
    got = kit.lines(host, "got")
    return got[0][0] == "answer" or got[0][1] == "True", f"{kept} bytes were kept in the issuer; (event, mark): {got}"


kit.run(case)
