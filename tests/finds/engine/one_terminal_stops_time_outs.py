#!/usr/bin/python3
"""One terminal stops the time-outs of all others. A terminal at another address keeps asking for a timer of 1 s.

HOW=absent: a terminal sends a request while the server is down, and is switched off before that is back.
HOW=route: the same, but the host loses its route to it.
HOW=download: a terminal reads a long reply at 40 kB/s, and has sent one heartbeat.
HOW=redial: a terminal that does not read dials again every 2 s.
CONTROL=1 leaves out that request or heartbeat.
"""
import os
import socket
import time
import kit
import rig

APP = """
import sys
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"timer": peer.set_timer(1)
        elif frame.body == b"get":
            peer.state = b"8000000"
            self.on_drain(peer)
        else: peer.send(b"ok\\n")
    def on_drain(self, peer):
        left = int(peer.state or 0)
        while left > 0 and peer.room > 0:
            peer.send(bytes(10000))
            left -= 10000
        peer.state = b"%d" % left
    def on_timer(self, peer):
        peer.send(b"tick %d\\n" % getattr(peer, "may_overtake", 0))
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
HOW, WATCH, ODD = os.environ.get("HOW", "absent"), float(os.environ.get("WATCH", 42)), "198.18.0.3"


def dial():
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    sock.bind((ODD, 0))
    sock.connect(rig.ADDRESS)
    return sock


def case(host):
    rig.sh(f"ip addr add {ODD}/24 dev wire")
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    odd, sound = dial(), rig.connect()
    for each in odd, sound:
        each.sendall(b"hello\n")
        assert kit.line_from(each, 10) == "ok"
    beat = b"" if kit.CONTROL else b"beat\n"
    if HOW in ("absent", "route"):
        time.sleep(0.5)
        host.kill("app")
        time.sleep(0.5)
        odd.sendall(beat)
        time.sleep(0.5)
        if HOW == "route":
            rig.sh(f"ip -n gw route add unreachable {ODD}")
        else:
            rig.sh(f"ip addr del {ODD}/24 dev wire; ip -n gw neigh flush dev eth0")
        time.sleep(float(os.environ.get("DOWN", 1)))
        host.start_python(APP)
        host.listening()
    else:
        odd.sendall(b"get\n")
        time.sleep(0.5)
        odd.sendall(beat)

        def go_on():
            socks = []
            while HOW == "download" and odd.recv(4000):
                time.sleep(0.1)
            while True:
                time.sleep(2)
                socks.append(dial())
                socks[-1].sendall(b"hello\n")
                time.sleep(0.2)
                socks[-1].close()
        kit.spawn(go_on)
    time.sleep(1)
    took, end = [], time.monotonic() + WATCH
    while len(took) < 3 and (began := time.monotonic()) < end:
        sound.sendall(b"timer\n")
        answer = kit.line_from(sound, end - began)
        took.append((round(time.monotonic() - began, 1), answer))
    if os.environ.get("VERBOSE"):
        print(host.cli("status"), host.cli("sessions"), host.cli("verify"))
    return max(took)[0] < 8, f"another address's timers of 1 s (seconds, answer): {took}"


kit.run(case)
