#!/usr/bin/python3
"""A peer writes SIZE bytes every GAP s. After one fault, rows of 0.5 s must not be over 5 s late, nor stay marked. BURST=n writes only n bytes, in the outage."""
import os
import signal
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig


def E(k, d):
    return type(d)(os.environ.get(k, d))


APP = """
import sys, time
from holdfast import *
class Switch(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"row": peer.server.put(b"%f" % (time.monotonic() + .5), b"", due=.5)
        if frame.body == b"new": peer.send(b"%d\\n" % peer.may_overtake)
    def on_due(self, server, row): print("row", float(row.key), time.monotonic() - float(row.key), int(row.may_overtake), flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
ARGS = ["%s:%d" % kit.ISSUER] * (E("ROLE", "upstream") == "upstream")


def case(host):
    kit.delay_link(E("RTT", 0.04))
    issuer = socket.create_server(kit.ISSUER)
    E("NOTS", 0) and rig.sh("sysctl -qw net.ipv4.tcp_timestamps=0")
    host.store = f"{host.tmp}/memory/store"
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *ARGS)
    host.listening()
    link = issuer.accept()[0] if ARGS else rig.connect()
    link.settimeout(None)
    t = rig.connect()
    t.setsockopt(6, socket.TCP_NODELAY, 1)
    link.setsockopt(6, socket.TCP_CONGESTION, E("CC", "cubic").encode())
    link.setsockopt(6, socket.TCP_NODELAY, 1 - E("NAGLE", 0))

    def feed():
        at = time.monotonic()
        while True:
            link.sendall(b"x" * (E("SIZE", 200) - 1) + b"\n")
            at += E("GAP", 0.005)
            time.sleep(max(0, at - time.monotonic()))

    E("BURST", 0) or kit.spawn(feed)
    link.sendall(b"hello\n")
    t.sendall(b"row\n")
    time.sleep(2)
    if E("LOSS", 0):
        rig.lose(f"ip daddr 198.18.0.1 tcp sport {link.getsockname()[1]} numgen random mod 1000 < {E('LOSS', 0)}", "output")
    fault = "" if kit.CONTROL else E("FAULT", "kill")
    if fault == "kill":
        host.kill("app")
    if fault == "freeze":
        host.signal("app", signal.SIGSTOP)
    if fault == "drop":
        host.drop_state()
    if fault == "resize":
        host.configure("max_sessions = 20000\ninput_copy_mib = 16", kit.UPSTREAM)
        host.cli("reload")
    if n := E("BURST", 0):
        mss = link.getsockopt(6, socket.TCP_MAXSEG)
        n = n * mss if n < 100 else n
        link.sendall(b"a\n")
        time.sleep(0.3)
        kit.spawn(link.sendall, b"x" * (n - 1) + b"\n")
    time.sleep(E("OUT", 0.5))
    if fault == "kill":
        host.start_python(APP, *ARGS)
        host.listening()
    if fault == "freeze":
        host.signal("app", signal.SIGCONT)
    t0, news = time.monotonic(), []

    def dial():
        began = time.monotonic()
        s = rig.connect()
        s.sendall(b"new\n")
        news.append((kit.line_from(s, 40), round(time.monotonic() - began, 1)))

    for i in range(n := E("FOR", 12)):
        t.sendall(b"row\n")
        time.sleep(1)
        if not ARGS and i % 4 == 3:
            kit.spawn(dial)

    def rows():
        return [r for r in kit.lines(host, "row") if float(r[0]) > t0]

    kit.wait(lambda: len(rows()) == n, E("MORE", 8))
    return len(rows()) == n and max(float(r[1]) for r in rows()) < 5 and rows()[-1][2] == "0" and (
        not news or news[-1][0] == "0"
    ), f"{len(rows())} of {n} rows; late " + " ".join("%.1f" % float(r[1]) + "m" * int(r[2]) for r in rows()) + f" new {news}" * (not ARGS)


kit.run(case)
