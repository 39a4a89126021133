#!/usr/bin/python3
"""A handler with no on_close sends 400 kB and calls close(). The terminal sends 20 kB, and reads steadily at RATE bytes a second for 20 s, and then fast.
It must get the whole reply. CONTROL=1: it sends only 10 kB."""
import os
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
        peer.send(bytes(400000)); peer.close()
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""


def case(host):
    host.start_daemon()
    host.start_python(APP)
    host.listening()
    sock = rig.connect()
    sock.sendall(b"get\n")
    got, began, fate = len(sock.recv(1)), time.monotonic(), "closed"
    sock.sendall(b"log line\n" * (1100 if kit.CONTROL else 2200))
    try:
        while chunk := sock.recv(500):
            got += len(chunk)
            if time.monotonic() - began < 20:
                time.sleep(len(chunk) / int(os.environ.get("RATE", 4000)))
    except ConnectionError:
        fate = "reset"
    return got == 400000, f"{got} of 400000 bytes, then {fate}; resets {host.reasons()}"


kit.run(case)
