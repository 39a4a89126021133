#!/usr/bin/python3
"""After a resize, an idle terminal's payment that the filter has dropped is overtaken with no mark, if its terminal's retransmission takes over 3 s.

Terminals without timestamps, each at its own address, lose their first SYN, so their time-out is 3 s (RFC 6298). They are idle for 30 s, and then pay
one after another while the table is resized (HOW=drop: lost) under a running gateway. Each then dials again and reverses. CONTROL=1 loses no SYN. RTO=4s sets the least time-out instead.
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
        print("got", frame.body.decode(), getattr(peer, "may_overtake", False), getattr(peer, "overtaken", False), flush=True)
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
DROP = os.environ.get("HOW") == "drop"
COUNT, RTO = 1500, os.environ.get("RTO")


def dial(i):
    sock = socket.socket()
    sock.bind((f"198.19.{i // 200}.{1 + i % 200}", 0))
    sock.setblocking(False)
    sock.connect_ex(rig.ADDRESS)
    sock.settimeout(20)
    return sock


def case(host):
    rig.sh(
        "ip addr add 198.19.0.1/16 dev lo; ip -n gw route add 198.19.0.0/16 via 198.18.0.2; sysctl -qw net.ipv4.tcp_timestamps=0 net.ipv4.tcp_no_metrics_save=1"
    )
    if RTO:
        rig.sh(f"ip route add 198.18.0.1 dev wire rto_min {RTO}")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    kit.CONTROL or RTO or rig.lose("tcp dport 7000", "output")
    old = [dial(i) for i in range(COUNT)]
    rig.lose()
    time.sleep(4 if DROP else 33)
    host.configure("max_sessions = 20000\ninput_copy_mib = 16")
    dropping, paid = kit.spawn(host.drop_state if DROP else lambda: host.cli("reload")), 0
    while dropping.is_alive() and paid < COUNT:
        old[paid].sendall(b"payment %d\n" % paid)
        paid += 1
        time.sleep(0.002)
    dropping.join()
    time.sleep(0.1)
    lost, new = [i for i in range(paid) if rig.unacknowledged(old[i])], []
    for i in range(paid):
        new.append(dial(i))
        new[i].sendall(b"reversal %d\n" % i)
    rig.until(lambda: host.log("app").count("got ") == 2 * paid, "every message")
    got = {(word, int(i)): (place, ahead, late) for place, (word, i, ahead, late) in enumerate(kit.lines(host, "got"))}
    passed = collections.Counter((got["reversal", i][1], got["payment", i][2]) for i in range(paid) if got["reversal", i] < got["payment", i])
    return (
        all(ahead == "True" for ahead, _ in passed),
        f"{paid} paid, {len(lost)} were unacknowledged afterwards; reversals that ran first by (may_overtake, overtaken): {dict(passed)}",
    )


kit.run(case)
