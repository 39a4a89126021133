#!/usr/bin/python3
"""One terminal's heartbeat waits behind a reply (HOW=reply) or a pause (HOW=pause). Another address asks for timers of 1 s.
GAP is the quiet time between those. A third terminal's callback takes SLOW seconds (2.1), every EVERY seconds (4). CONTROL=1 leaves the heartbeat out.
Only the first timer may be late, and by 5 s or 30 s."""
import os
import socket
import sys
import time
sys.path.insert(0, "tests/finds/engine")
import kit
import rig
APP = """
import sys, time
from holdfast import *
class Till(Handler):
    def on_message(self, peer, frame):
        if frame.body == b"timer": return peer.set_timer(1)
        if frame.body == b"pause": peer.pause_input(True)
        if frame.body == b"reply": peer.send(bytes(8 << 20))
        if frame.body == b"slow": time.sleep(float(sys.argv[3]))
    def on_timer(self, peer): peer.send(b"tick %d\\n" % getattr(peer, "may_overtake", 0))
Server(ServerOptions(listen=sys.argv[1], directory=sys.argv[2], framing=Framing.delimiter(b"\\n")), Till()).run()
"""
HOW, GAP, SLOW, EVERY = os.environ.get("HOW", "reply"), float(os.environ.get("GAP", 4)), os.environ.get("SLOW", "2.1"), float(os.environ.get("EVERY", 4))


def case(host):
    rig.sh("ip addr add 198.18.0.3/24 dev wire")
    host.start_daemon()
    host.start_python(APP, SLOW)
    host.listening()
    odd = rig.connect()
    sound, third = (socket.create_connection(rig.ADDRESS, 10, ("198.18.0.3", 0)) for _ in range(2))
    sound.sendall(b"hello\n"), third.sendall(b"hello\n")
    odd.sendall(HOW.encode() + b"\n")
    time.sleep(1)
    if not kit.CONTROL:
        odd.sendall(b"heartbeat\n")
    time.sleep(0.3)

    def slow():
        while True:
            third.sendall(b"slow\n")
            time.sleep(EVERY)

    if SLOW:
        kit.spawn(slow)
    took = []
    for _ in range(3 if HOW == "reply" else 2):
        began = time.monotonic()
        sound.sendall(b"timer\n")
        took.append((kit.line_from(sound, 45), round(time.monotonic() - began, 1)))
        if took[-1][0] == "(waiting)":
            break
        time.sleep(GAP)
    return took[0][1] < 36 and all(t < (5 if SLOW else 4) for _, t in took[1:]), f"timers of 1 s: {took}"


kit.run(case)
