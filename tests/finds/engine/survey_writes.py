#!/usr/bin/python3
"""A survey: an upstream writes COUNT messages and an answer in an outage. A row that is due in the outage must not pass the answer unmarked."""
import os
import random
import signal
import socket
import subprocess
import sys
import time

sys.path.insert(0, "tests/finds/engine")
import kit
import rig

APP = """
import sys, time
from holdfast import *
class Switch(Handler):
    count = 0
    def on_message(self, peer, frame):
        word = frame.body[:10].split()[0]
        self.count += 1
        if word == b"put":
            peer.server.put(b"row", b"", due=2); peer.send(b"ok\\n")
        if word == b"answer": print("got answer", getattr(peer, "overtaken", None), self.count, "%.1f" % (time.monotonic() % 100), flush=True)
        if word == b"r": peer.send(b"noted\\n")
    def on_due(self, server, row): print("got time-out", getattr(row, "may_overtake", None), self.count, "%.1f" % (time.monotonic() % 100), flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], upstreams=sys.argv[3:], framing=Framing.delimiter(b"\\n")), Switch()).run()
"""
E = os.environ.get
ARGS = ["%s:%d" % kit.ISSUER] * (E("ROLE") != "dials")


def sizes(name, default):
    return [int(each) for each in E(name, default).split(",")]


def case(host):
    if E("RTT"):
        kit.delay_link(float(E("RTT")))
    if E("NOTS"):
        rig.sh("sysctl -qw net.ipv4.tcp_timestamps=0")
    rig.sh(f"ip link set wire gso_max_segs {E('SEGS', 1)}")
    if E("RATE", "1mbit") != "0":
        rig.sh(f"tc qdisc add dev wire root tbf rate {E('RATE', '1mbit')} burst 4k limit {E('QUEUE', '100k')}")
    issuer = socket.create_server(kit.ISSUER)
    if E("MSS"):
        issuer.setsockopt(6, socket.TCP_MAXSEG, int(E("MSS")))
    host.configure(service=kit.UPSTREAM)
    host.start_daemon()
    host.start_python(APP, *ARGS)
    host.listening()
    link = issuer.accept()[0] if ARGS else rig.connect()
    link.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)
    link.setsockopt(6, socket.TCP_CONGESTION, E("CC", "cubic").encode())
    link.setsockopt(6, socket.TCP_NODELAY, not E("NAGLE"))
    other = socket.create_connection((local := socket.create_server(("127.0.0.1", 0))).getsockname())
    sink = local.accept()[0]
    kit.spawn(lambda: [0 for _ in iter(lambda: sink.recv(1 << 20), b"")])
    if E("DUMP"):
        subprocess.Popen(f"exec tcpdump -l -ttttt -ni wire tcp > {E('DUMP')} 2>/dev/null", shell=True)
        time.sleep(0.5)

    def write(size):
        link.sendall(E("WORD", "a").encode() + b" " + b"x" * (size - 3) + b"\n", socket.MSG_EOR * bool(E("EOR")))
        if E("OTHER"):
            other.sendall(bytes(size))  # The issuer serves another link too.

    for size in sizes("WARM", "100") * 10:
        write(size)
        time.sleep(0.05)
    time.sleep(0.3)
    link.sendall(b"put\n")
    while kit.line_from(link, 10) != "ok":
        pass
    kit.spawn(lambda: [0 for _ in iter(lambda: link.recv(1 << 20), b"")])
    link.settimeout(None)
    fault = E("FAULT", "kill")
    kit.CONTROL or (host.kill("app") if "kill" in fault else host.signal("app", signal.SIGSTOP) if "freeze" in fault else 0)
    time.sleep(0.1)
    total, choices = 0, sizes("SIZE", "100")
    while total < int(E("BYTES", 150000)):
        write(size := random.choice(choices))
        total += size
    link.sendall(b"answer\n")
    time.sleep(0.3 if E("SHORT") else 1)
    if "drop" in fault:
        host.drop_state()
    if E("LOSS"):
        rig.lose(f"ip saddr 198.18.0.1 meta l4proto tcp numgen random mod 100 < {E('LOSS')}")
    time.sleep(0.2 if E("SHORT") else 1.5)
    kit.CONTROL or (host.start_python(APP, *ARGS) if "kill" in fault else host.signal("app", signal.SIGCONT))
    rig.until(lambda: len(kit.lines(host, "got")) == 2, "both", 40)
    got = kit.lines(host, "got")
    time.sleep(1.2 * bool(E("DUMP")))
    return got[0][0] == "answer" or got[0][1] == "True", f"(event, mark, messages so far, time): {got}; RTOs: " + rig.sh("nstat -asz TcpExtTCPTimeouts").split()[-2]


kit.run(case)
