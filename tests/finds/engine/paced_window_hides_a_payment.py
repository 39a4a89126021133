#!/usr/bin/python3
"""In a paced recovery, a reversal overtakes with no mark a payment that the pacer's first, limited window keeps in its terminal.

COUNT terminals, each at its own address, share a link of RATE. In an outage each sends KB kB of log lines, which get no reply, and a payment.
Each then dials again and reverses. CONTROL=1 has 10 terminals, so that the recovery is not paced.
"""
import collections
import os
import socket
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        if frame.body[:3] == b"log": return
        print("got", frame.body.decode(), getattr(peer, "may_overtake", False), getattr(peer, "overtaken", False), flush=True)
        peer.send(b"ok\\n")
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
E = os.environ.get
COUNT = 10 if kit.CONTROL else int(E("COUNT", 100))


def dial(i):
    sock = socket.create_connection(rig.ADDRESS, 30, (f"198.19.{i // 200}.{1 + i % 200}", 0))
    sock.setsockopt(6, socket.TCP_CONGESTION, b"cubic")
    sock.setsockopt(6, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 18)
    return sock


def case(host):
    rig.sh("ip addr add 198.19.0.1/16 dev lo; ip -n gw route add 198.19.0.0/16 via 198.18.0.2; ip link set wire gso_max_segs 1")
    if E("RATE", "10mbit") != "0":
        rig.sh(f"tc qdisc add dev wire root tbf rate {E('RATE', '10mbit')} burst 8k limit 4m")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    old, new = [dial(i) for i in range(COUNT)], []
    for i, sock in enumerate(old):
        sock.sendall(b"hello %d\n" % i)
        assert kit.line_from(sock, 10) == "ok"
    time.sleep(0.3)
    host.kill("app")
    time.sleep(0.2)
    line = b"log " + b"x" * 95 + b"\n"
    for sock in old:
        sock.sendall(line)
    time.sleep(0.5)
    for i, sock in enumerate(old):
        sock.sendall(line * 10 * int(E("KB", 20)) + b"payment %d\n" % i)
    time.sleep(1)
    for i in range(COUNT):
        new.append(dial(i))
        new[i].sendall(b"reversal %d\n" % i)
    if E("DUMP"):
        import subprocess

        subprocess.Popen(f"exec tcpdump -l -ttttt -ni wire tcp > {E('DUMP')} 2>/dev/null", shell=True)
        time.sleep(0.5)
    host.start_python(APP)
    rig.until(lambda: host.log("app").count("got ") == 3 * COUNT, "every message", 45)
    time.sleep(1.2 * bool(E("DUMP")))
    got = {(word, int(i)): (place, ahead, late) for place, (word, i, ahead, late) in enumerate(kit.lines(host, "got"))}
    first = [i for i in range(COUNT) if got["reversal", i] < got["payment", i]]
    passed = collections.Counter((got["reversal", i][1], got["payment", i][2]) for i in first)
    return (
        all(ahead == "True" for ahead, _ in passed),
        f"of {COUNT} reversals, those that ran first by (its may_overtake, its payment's overtaken): {dict(passed)}; such as {first[:3]}",
    )


kit.run(case)
