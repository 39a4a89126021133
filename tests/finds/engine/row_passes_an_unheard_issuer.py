#!/usr/bin/python3
"""After a crash, a time-out overtakes with no mark the timely answer of an issuer that dials in, when the 5 s for its backlog run out.

The issuer sends 70 kB/s of advices over 800 kbit/s. The switch is away for 13 s, and the issuer answers just before it is back.
The time-out is due DUE s after that, and an unrelated row is due in the outage (unless EARLY=0).
CONTROL=1 has no crash. HOW=freeze stops the process instead. BOTH=1 also requires the answer's overtaken().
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
        word = frame.body.decode().split()
        if word[0] == "put":
            peer.server.put(word[1].encode(), b"", due=float(word[2]))
            peer.send(b"ok\\n")
        if word[0] == "answer": print("got answer", getattr(peer, "overtaken", None), time.monotonic(), flush=True)
    def on_due(self, server, row): row.key == b"warm" or print("got" if row.key == b"time-out" else "other", "time-out", getattr(row, "may_overtake", None), time.monotonic(), flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
DUE, ARGS = float(os.environ.get("DUE", 1)), ["%s:%d" % kit.ISSUER] * (os.environ.get("ROLE") == "upstream")
FREEZE = os.environ.get("HOW") == "freeze"


def case(host):
    rig.sh("ip link set wire gso_max_segs 1; tc qdisc add dev wire root tbf rate 800kbit burst 3000 limit 100000")
    issuer = socket.create_server(kit.ISSUER)
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *ARGS)
    host.listening()
    link = issuer.accept()[0] if ARGS else rig.connect()
    link.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)  # SO_SNDBUFFORCE, so that no write blocks.
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    for line in [b"put other 5\n"] * (os.environ.get("EARLY") != "0") + [b"put time-out %f\n" % (14.1 + DUE)]:
        link.sendall(line)
        assert kit.line_from(link, 10) == "ok"
    link.sendall(b"put warm 0.2\n")
    time.sleep(0.6)  # A first row ends the roll call of the start.
    zero = time.monotonic()
    kit.CONTROL or (host.signal("app", signal.SIGSTOP) if FREEZE else host.kill("app"))
    for i in range(1300):
        time.sleep(max(0, zero + i / 100 - time.monotonic()))
        link.sendall(b"advice " + b"x" * 692 + b"\n")
        if i == 1290:
            link.sendall(b"answer\n")
            written = time.monotonic() - zero
    kit.CONTROL or (host.signal("app", signal.SIGCONT) if FREEZE else host.start_python(APP, *ARGS))
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both", 30)
    got = [(what, mark, round(float(at) - zero, 1)) for what, mark, at in kit.lines(host, "got")]
    held = got[0][0] == "answer" or got[0][1] == "True" and (got[1][1] == "True" or not os.environ.get("BOTH"))
    return (
        held,
        f"answer written at {written:.1f} s, time-out due at {13.5 + DUE}; (event, mark, time): {got}; other row {[(m, round(float(t) - zero, 1)) for _, m, t in kit.lines(host, 'other')]}",
    )


kit.run(case)
