#!/usr/bin/python3
"""A handler with no on_close sends a reply of 1 MB and calls close(). The terminal sends 20 kB after its request, and reads steadily at 100 kB/s.
It must get the whole reply. CONTROL=1: it sends only 10 kB. NAT=1: instead, 1,500 such terminals of one address are refused with a short line, which each must get."""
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
        if frame.body == b"hello": return peer.send(b"ok\\n")
        peer.send(bytes(1000000) if frame.body == b"get" else b"no\\n")
        peer.close()
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""


def crowd(host):
    count = 0
    try:
        for count in range(1, 1501):
            with rig.connect() as sock:
                sock.sendall(b"bad\n" + b"x" * 16000)
                if kit.line_from(sock, 5) != "no":
                    break
    except OSError:
        pass
    return count == 1500, f"{count} were answered; {host.log('app')[-400:]}"


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    if os.environ.get("NAT"):
        return crowd(host)
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    sock.settimeout(20), sock.connect(rig.ADDRESS)
    sock.sendall(b"get\n")
    got, began, fate = len(sock.recv(1)), time.monotonic(), "closed"
    sock.sendall(b"log line\n" * (1100 if kit.CONTROL else 2200))
    try:
        while chunk := sock.recv(10000):
            got += len(chunk)
            time.sleep(len(chunk) / 100000)
    except ConnectionError:
        fate = "reset"
    return got == 1000000, f"{got} of 1000000 bytes, then {fate} after {time.monotonic() - began:.1f} s; resets {host.reasons()}"


kit.run(case)
