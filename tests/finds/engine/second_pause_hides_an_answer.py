#!/usr/bin/python3
"""A due row overtakes, with no mark, a timely answer that a pause has kept in the buffer of an issuer that dials in, if the handler pauses it again.

The handler pauses the issuer for 3 s, and puts a row that is due in 2 s. The issuer sends 500 kB of advices and the answer at once.
After 150 advices the handler pauses it again, for 0.5 s. CONTROL=1 has no second pause. ROLE=upstream makes the issuer an upstream.
"""
import os
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import os, sys
from holdfast import *
class Switch(Handler):
    count = 0
    def on_message(self, peer, frame):
        word = frame.body.decode().split()[0]
        self.count += word == "advice"
        if word == "pause":
            self.held = peer.id; peer.pause_input(True)
            peer.server.put(b"row", b"", due=2); peer.send(b"ok\\n")
        if word == "advice" and self.count == 150 and not os.environ.get("CONTROL"):
            peer.pause_input(True); print("again", flush=True)
        if word == "release": peer.server.find(self.held).pause_input(False)
        if word == "answer": print("got answer", getattr(peer, "overtaken", None), self.count, flush=True)
    def on_due(self, server, row): print("got time-out", getattr(row, "may_overtake", None), self.count, flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
ARGS = ["%s:%d" % kit.ISSUER] * (os.environ.get("ROLE") == "upstream")


def case(host):
    kit.delay_link(0.05)
    issuer = socket.create_server(kit.ISSUER)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *ARGS)
    host.listening()
    operator = rig.connect()
    operator.sendall(b"hello\n")
    link = issuer.accept()[0] if ARGS else rig.connect()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    link.sendall(b"pause\n")
    assert kit.line_from(link, 10) == "ok"
    link.sendall((b"advice " + b"x" * 992 + b"\n") * 500 + b"answer\n")
    time.sleep(3)
    operator.sendall(b"release\n")
    if not kit.CONTROL:
        rig.until(lambda: "again" in host.log("app"), "the second pause")
        time.sleep(0.5)
        operator.sendall(b"release\n")
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both", 40)
    got = kit.lines(host, "got")
    return got[0][0] == "answer" or got[0][1] == "True", f"(event, mark, advices so far): {got}"


kit.run(case)
